# Damage to the last synced write passed as a torn tail

**Found** by a model-run tester of the documented limits.

**Symptom.** With a `sync-mark` as old as a power loss may leave it, and one flipped byte in the last synced write, a replica dropped that write and voted again, without a marker or a warning.

**Cause.** Only `sync-mark` proves that the last write was synced, and it was never synced itself. In an idle log it stayed in the page cache until the kernel wrote it back, about 30 s by default.

**Fix.** `IdleMarkSync` syncs the mark on a thread of its own once the log has had no write for 50 ms. The start and the close of the log sync it too, and a start that drops an incomplete write logs a warning.
What remains needs both a power loss within 50 ms and one sync of the write, and damage to that same write. Closing that window takes a second sync before each vote,
and treating every invalid tail as damage would stop a group after a power loss of all 7.

**Test.** `IdleMarkSyncTest`, which observes the syncs with the flight recorder.
`LogRecoveryTest.detectsDamageToTheLastSyncedRecordAfterAPowerLossBeforeTheMarkIsSynced` shows what remains, and is expected to fail.

**Cost.** At most 20 more syncs a second, none while writes are less than 50 ms apart, and no vote waits for one.
