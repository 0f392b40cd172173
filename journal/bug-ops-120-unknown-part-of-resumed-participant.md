# ops/120 and ops/121: a participant's missing part was never named, and applied after its compensation

Found by a model-run tester of restores. A participant was accepted before its restored home, which then reconstructed a transfer from a third group's debit. No report named the participant's credit.
The transfer was compensated, and a second restore of the participant applied the credit from a history.

**Cause.** The home's acceptance checked only the running groups that the reconstructed outcome lists, while a client takes every unknown part for lost.

**Fix.** The unknown part of an incomplete branch is named and marked in each running, restored group that has no part of the commit.

**Test.** `RepeatedRestoreTest.keepsAnUnknownPartMissingInAParticipantThatResumedBeforeItsHome`. `RandomRestoreTest` now requires every unapplied part to stay so, marked or not.

**Cost.** A restored group that never had a part can be named as one that may have had it.
