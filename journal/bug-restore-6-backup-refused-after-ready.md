# A backup failed on a ready replica of an idle group

**Found** by a model-run tester of restores.

**Symptom.** After a disk replacement, `/readyz` was 200 and `backup` said for a minute that the replica lacked history.

**Cause.** `backup` copies flushed files, and the deletion of the backfill boundary stayed in the memtable until the next checkpoint.

**Fix.** That of [the history that was not durable](bug-storage-1-history-not-durable.md): the replica flushes before it is ready.

**Test.** `CatchUpScenarioTest.keepsTheHistoryThatItHasReportedAsCompleteAcrossAPowerLoss` checks the durable rows at the moment when the history is reported as complete.

**Cost.** None of its own.
