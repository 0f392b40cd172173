# A group with nearly full disks never pruned

Found by a model-run tester of the core. With a retention of 90 s, every commit still got `DISK_FULL` 282 s after the last one.

**Cause.** Retention advances only with blocks. Freeing the pruned files takes further ones, for newer checkpoints and for the flushes that start a compaction.
A nearly full group made none once its coordinators were idle or had used their shares.

**Fix.** A nearly full replica orders an `AdvanceClock` request after a 4,096th of the retention without a block. At that rate a consumer, which acknowledges maintenance blocks only after 1,024, does so 4 times in a retention period.
No rule of execution changes.

**Tests.** `DiskReserveScenarioTest.prunesWithoutRequestsWhileTheDisksAreNearlyFull` failed before. `ordersNoBlockForPruningWithAmpleOrAlmostNoSpace` checks the bounds.
On processes, with a retention of 200 s and no client, the disks were still nearly full 450 s after the last commit. With the fix they had space after 225 s. Each is one run.
The tester's script passed too, with a retention of 240 s: commits resumed 251 s after the last one.

**Cost.** An idle, nearly full group stores about 585 blocks a day at the defaults, and their time reports.

**Limit.** Below an eighth of `min_free_disk_bytes` and 128 MiB, a replica requests no block, since a failed write would stop it. Such a group needs more space: `prunesWithoutRequestsBelowAnEighthOfTheReserve` is expected to fail.
