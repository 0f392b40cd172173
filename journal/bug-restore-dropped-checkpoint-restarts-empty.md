# A backup with a dropped checkpoint restarted its group empty

**Found** by a model-run tester.

**Symptom.** In a cluster without a ledger shard, a group was restored from the older of two backups, and later from the newer one. A balance from before both was 0.

**Cause.** A state cannot be rewound to the first restore point, and the acceptance read no backup.

**Fix.** The backup still has its blocks' results. `accept-restore --backup` reads them as the start of the record (`SavedRecord`), and the acceptance of an empty restart asks for it while no source has those blocks. The receipts must lead to the hash in the earlier plan. My first version took that hash from the membership log, which has only the sequence.

**A pruned backup** still restarted empty. I had called that unfixable, which a second model-run fixer disputed: each `Applied` result has the ends and origins of what it releases, so its effects can be undone.

| option, compared on paper | result |
| --- | --- |
| Reinstate the undone state as synthetic commits. | The engine, the shard and the checker would have to accept a jump of versions, and every consumer would see commits that nobody made. |
| Rewind the backup's rows to the restore point. | Reservations, claims, histories, consumers and moves have no undo, and the log has no commit proof at that sequence. |
| Keep a second, older checkpoint in each backup. | It only moves the boundary. |
| Import the state at the restore point itself. | The fastest, but it loses the retained histories, and every consumer that is behind that point. |
| **Import the state at the last pruned block, in the records of a zone move, and replay the rest.** | Chosen. The engine already adopts versions and outcomes from such records. |

`StateExport` opens the backup as an engine does, and `ResourceRewind` undoes each resource's later versions and queued commits. A retained part comes along as a copy without a block, so that its compensation works and no repair repeats it.
The pruned date comes along too, or a history of an older commit would get it reported as missing. A step of a zone move overwrites rows without a result, so the state is taken after the last one.
I first omitted a zone that dropped blocks had overwritten, so the record's earlier commits in it were refused, after the signature. Such a resource now gets its version, and a state on which they repeat. No group serves that.
No consumer applies the pages: one that has those blocks skips them, and any other gets `POSITION_PRUNED`, as it would have before the restore.
That also ended the executors, at every start, as a model-run tester found. They follow a new history from its first block, and run no command from before a restore, so they skip the pages.
A replaced shard asked only whether block 1 exists, and then stopped in the same way. It now copies the state if the membership log has such an empty restart.

**Cost.** The acceptance reads the backup's state 4 times, and all leases of one resource at once. Its time on a large state is not measured. As in any restore from one backup, no signature covers the rows.

**What remains.** A backup that has also pruned dropped blocks has nothing to undo them with.

**Test.** `RestoreLimitsTest.keepsAnUnrecordedCommitOfABackupWithADroppedCheckpoint`, `asksForTheBackupIfTheRecordIsIncomplete` and `takesNoBlockOfABackupThatMissesTheSignedRestorePoint`; `PrunedBackupTest` and `RepeatFilterTest`.
