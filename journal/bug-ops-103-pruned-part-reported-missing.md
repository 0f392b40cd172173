# ops/103: a running participant's applied part was reported as missing

Found by a model-run tester of restores, in the fix of [ops/92](bug-ops-92-second-restore-imports-superseded-effects.md). The documented remedy would have credited the payee twice.

**Cause.** The acceptance asked the participant for the decision's row, which retention had pruned.

**Fix.** It does not ask for a part that the survey has read in that group's blocks or queue.

**Test.** `RepeatedRestoreTest.reportsNoAppliedPartWhoseDecisionAnotherGroupHasPruned`.

**Cost.** A 64-bit key in memory for each such part.
