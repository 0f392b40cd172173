# ops/3: a slow clock hid the loss of a second restore

Found by a model-run tester of the operator's tools. A group was restored for the second time from the same backup, with
a clock that was 10 minutes behind. The acceptance exited with 0, a deposit was lost unreported, and an aborted decision
committed.

**Cause.** A block counts as lost only below the restart epoch. The lost history had a higher one, so it passed for the
new history.

**Fix.** If the external service, a certificate or another group knows a history that has passed the restart epoch, the
acceptance reports a conflict before it signs anything. No option overrides that.

**Test.** `RestoreAcceptanceTest.refusesARestartEpochBelowThatOfAnEarlierRestore`.

**Cost.** Another restore. The epoch still rests on the clock if no holder knows the earlier restore.

**Still open.** With no such holder, and on hosts without the earlier `.restart-epoch` file, the group resumes and its
receipts do not declare the earlier restore's blocks as lost.
`RestoreLimitsTest.declaresTheLossOfAnEarlierRestoreThatNoHolderKnows` is expected to fail.
