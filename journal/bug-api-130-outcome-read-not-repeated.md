# A retry did not repeat a failed read of its outcome (api/130)

**Found by** a model-run tester of [the retry fix](bug-review-371-retry-waits-for-participant.md). With the participant down and the home
paused for 12 s, a retry with a timeout of 22 s got 504, although a lookup succeeded.

**Cause.** The call read the outcome once, even if that read timed out.

**Fix.** It reads again 1.5 s after a failure.

**Test.** `CommitTest.readsTheRecordedOutcomeAgainAfterThatReadTimesOut`.

**Cost.** At most one read in 1.5 s for each waiting commit, while those reads fail.
