# review/20: a backup from the end of an import could not be accepted

Found by a model-run tester of restores, as a lead from reading. In an engine test, a group was restored from a backup
that held an import's completed commits. Every later result of the record was refused, so the group stayed suspended.

**Cause.** `reinstate_result` refused any result once a commit had been completed, to keep the commit order of a
repeated run. But the record of the backup's own history repeats those commits and continues after them.

**Fix.** Under rules version 3 the progress names the history that completed the commits, and results that were recorded
in it or in a later one may follow.

**Test.** `RestoreTest.continuesAnImportFromABackupThatHoldsItsCompletedCommits`.

**Cost.** One field in the progress. A backup from the end of an import under rules version 2 lacks it; use an earlier
or a later one.

**Open.** `RestoreTest.continuesAnImportFromABackupThatHoldsCommitsCompletedUnderVersion2` shows that refusal, and is expected to fail.
