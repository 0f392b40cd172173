# A backup with a dropped checkpoint restarted its group empty

**Found** by a model-run tester.

**Symptom.** In a cluster without a ledger shard, a group was restored from the older of two backups, and later from the newer one. A balance from before both was 0.

**Cause.** A state cannot be rewound to the first restore point, and the acceptance read no backup.

**Fix.** The backup still has its blocks' results. `accept-restore --backup` reads them as the start of the record (`SavedRecord`), and the acceptance of an empty restart asks for it while no source has those blocks. The receipts must lead to the hash in the earlier plan. My first version took that hash from the membership log, which has only the sequence.

**What remains.** If the backup and the record have both pruned the first blocks, the group still restarts empty. I had called that unfixable, which a second model-run fixer disputes from reading the code:
each `Applied` result has the ends and origins of what it releases, so its effects can be undone, as `ResourceUndo` does for snapshots. The missing part is a way to give the group that state. None of these is built:

| option, compared on paper | obstacle |
| --- | --- |
| Undo the results back to the pruned sequence, and reinstate that state as synthetic commits before the `SavedRecord`. | The most promising. The engine, the shard and the checker must accept a jump of versions. A commit that is retained beyond its block also needs its outcome and its `Applied` copy imported without the effects: otherwise its retry or its repair applies them twice, which the empty restart does not. A zone that has moved in has no pages to activate it. |
| Rewind the backup's rows to the restore point. | Decisions, reservations, claims, histories, consumers and moves have no undo, and the log has no commit proof at that sequence. |
| Keep a second, older checkpoint in each backup. | It only moves the boundary. |

**Test.** `RestoreLimitsTest.keepsAnUnrecordedCommitOfABackupWithADroppedCheckpoint`, `asksForTheBackupIfTheRecordIsIncomplete` and `takesNoBlockOfABackupThatMissesTheSignedRestorePoint`.
