# A backup with a dropped checkpoint restarted its group empty

**Found** by a model-run tester.

**Symptom.** In a cluster without a ledger shard, a group was restored from the older of two backups, and later from the newer one. A balance from before both was 0.

**Cause.** A state cannot be rewound to the first restore point, and the acceptance read no backup.

**Fix.** The backup still has its blocks' results. `accept-restore --backup` reads them as the start of the record (`SavedRecord`), and the acceptance of an empty restart asks for it while no source has those blocks. The receipts must lead to the hash in the earlier plan. My first version took that hash from the membership log, which has only the sequence.

**What remains.** If the backup and the record have both pruned the first blocks, no input determines the state at the restore point: the rows hold the dropped blocks' effects, and a result does not have what its block has overwritten in every row. Keeping a second, older checkpoint in each backup would only move the boundary.

**Test.** `RestoreLimitsTest.keepsAnUnrecordedCommitOfABackupWithADroppedCheckpoint`, `asksForTheBackupIfTheRecordIsIncomplete` and `takesNoBlockOfABackupThatMissesTheSignedRestorePoint`.
