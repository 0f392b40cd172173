# The subscription of a rotated or revoked application hung

Found by a model-run tester of the connectors. After `member rotate` or `member revoke`, the SQLite example kept running,
delivered nothing and reported nothing.

**Cause.** Replicas refuse a retired key at the connection, so no refusal reached the stream, and the consumer had no handler for
its retirement.

**Fix.** The retirement ends every subscription and head query with `PERMISSION_DENIED`, later ones too.

**Test.** `EffectConsumerTest.failsPresentAndLaterCallsOnceItsKeyIsRetired`.

**Cost.** None.
