# During a key replacement, commit order depended on clocks

Found by a model-run review of the documents. One page promised that safety depends on no clock, and another admitted this
exception. A tester could not show it with an honest leader, which orders the change first.

**Cause.** A group ignored a timestamp proof that it could not verify. If its leader withheld the replacement of a signer's key, a
client's next commit could get a lower timestamp than its last.

**Fix.** Under rules version 3, the commits and reservations of such a batch are released as `INVALID_ATTEMPT`, with the group's
generation. The client already retries those until the group has caught up.

The first fix still ignored a proof of an expired key set. A simulation then reversed the order by 206 ms: the verdict was withheld, the
participant's clocks stepped back, and the home replaced 3 keys. Such a batch is now released too, and the client retries it. A proof that a restore has voided, or
an expired one of a release, is still ignored, since no commit precedes the batch.

**Test.** `TimestampProofTest`, and `KeyReplacementScenarioTest.ordersAClientsNextCommitAfterOneWhoseKeySetHasExpired`.

**Cost.** Such attempts wait until the group has applied the change, or until its clock has passed the timestamp.
