# Damage to the last synced write passed as a torn tail

**Found** by a model-run tester of the documented limits.

**Symptom.** With a `sync-mark` as old as a power loss may leave it, and one flipped byte in the last synced write, a replica dropped that write and voted again, without a marker or a warning.

**Cause.** Only `sync-mark` proves that the last write was synced, and it was never synced itself. In an idle log it stayed in the page cache until the kernel wrote it back, about 30 s by default.

**Fix.** `IdleMarkSync` syncs the mark on a thread of its own once the log has had no write for 35 ms. The start and the close of the log sync it too, and a start that drops an incomplete write logs a warning.

**The bound.** What remains needs both a power loss within 35 ms and one sync of the write, and damage to that same write. The wait was 50 ms at first. A busy leader spaces
its blocks by up to 32 ms, so a shorter wait would add a sync to every block.

With one sync before a vote, no rule closes the window. In one execution the power fails during the write and leaves some of its bytes wrong. In another the write is synced, the vote
is sent, the power fails before anything else is durable, and the same bytes are then damaged. The disks are identical, and the peers may have heard nothing in either. The first can happen to all 7
replicas at once, so they must vote without repair; in the second the replica must not. Checksums for each sector would tell a flipped bit from a torn write only on disks that never tear a sector, and never a lost sector.

**Test.** `IdleMarkSyncTest`, which observes the syncs and their delay with the flight recorder.
`LogRecoveryTest.detectsDamageToTheLastSyncedRecordAfterAPowerLossBeforeTheMarkIsSynced` shows what remains, and is expected to fail.
The tester's script puts an old mark back whatever was synced, so it is that remainder, and still shows it. A copy waits 100 ms, traces the syncs of the mark, and puts
the old one back unless the last write was synced. It passes, and is weaker than the original by exactly the case of a power loss within that wait.

**Cost.** At most 29 more syncs a second, none while writes are less than 35 ms apart, and no vote waits for one.
