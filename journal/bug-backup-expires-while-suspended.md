# The periodic backup deleted the restored backup during the suspension

**Found** by a model-run tester.

**Symptom.** After an `accept-restore` that was interrupted past its signature, `backup --repository` expired the backup that the restore had used.

**Cause.** `BackupSeries` asked whether the restore was unsigned, not whether the group had resumed.

**Fix.** It reads `is_suspended` from the last proven receipt.

**Test.** `BackupSeriesTest.deletesNothingWhileTheGroupIsSuspended`.
