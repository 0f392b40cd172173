# A client without a grant never learned a later one

Found by a model-run tester of membership. A gateway that restarted while its coordinator was suspended answered 403 for good, and
`decision commit` from an older bundle failed on every run.

**Cause.** A client connected only for a call that passed its local check, and learned changes only over connections.

**Fix.** Opening a client, a consumer or a gateway first fetches the changes from 3 replicas. One without a connection asks a
replica about every 2.5 s.

**Test.** `ChangeExchangeTest.clientWithoutAConnectionLearnsEarlierAndLaterChanges`.

**Cost.** `open` waits for 3 TLS handshakes, and for at most 3 s.
