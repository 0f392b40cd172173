# `zone purge` accepted a backup that could not be restored

**Found** by a model-run tester.

**Symptom.** The backup's `state/` was missing after an interrupted copy. The purge deleted the source's pages, and the target's older backup could then not be accepted.

**Cause.** The command read only `backup.json`.

**Fix.** It verifies the whole backup, as `restore` does, before it deletes anything.

**Test.** `BackupCommandTest.purgesNothingAgainstAnIncompleteBackup`.
