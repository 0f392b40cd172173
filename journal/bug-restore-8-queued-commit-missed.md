# restore/8: queued commits below the kept timestamp were missed

Found by a model-run tester of restores. Format 2 transfers that were in flight at the backup, and queued in another
group, were undecided after the restore. A retry credited the account twice.

**Cause.** The survey asked only for commits above the backup's clock. A bound attempt commits at its highest proposal,
which the home's clock may already have passed.

**Fix.** The survey lists all queued commits of the restored home and reads all retained blocks. A commit that a
participant has derived from votes counts too, even without a part there.

**Test.** `RestoreAcceptanceTest.importsACommitWhoseTimestampIsBelowTheBackupsClock`. `RandomRestoreTest` runs the
survey and the import against three engines, with both certificate formats, delayed messages, pruning and repeated
restores of several groups.

**Cost.** See [restore/5](bug-restore-5-binary-search.md).
