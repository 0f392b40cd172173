# A restore declared its own backup dropped

**Found** by a model-run tester.

**Symptom.** A group was restored twice from a backup that was taken during a suspension. The second time it restarted empty, and a balance became 0.

**Cause.** Such a restart continues the earlier cut, so the signed restore point lies below the backup's last block. `DroppedBlocks` took the blocks in between, which hold no commit, for dropped ones.

**Fix.** A backup of an unsigned restore ends at that restore's cut, for `DroppedBlocks` and for its rank among other backups.

**Test.** `RestartChoiceTest.cutsABackupOfAnUnsignedRestoreOnlyIfItsKeptBlocksAreDropped`.
