# Applying a backlog filled the disks

Found by a model-run tester of the core. A group committed behind a reservation in doubt until it answered `DISK_FULL`. Once the reservation
was settled, the backlog's results took the reserve, and replicas exited with `ENOSPC`.

**Cause.** Admission counted only what was written. A commit in the backlog has yet to write its results, and nothing bounded their sum.

**Fix.** Each replica subtracts an estimate of those writes from its free space, so it refuses commits while the drain still fits. The estimate is local
and affects only admission, so no block, row or rules version changes. Pausing the drain was rejected on paper: it needs a replicated input, and
the commits that wait can be neither delivered nor pruned.

**Tests.** `DiskReserveScenarioTest.refusesCommitsWhileTheBacklogNeedsTheFreeSpace`, `CommitBacklogTest.boundsTheBytesOfADrainByTheNumberOfSettlements`
and `RocksStateStoreTest.countsPendingWritesAgainstTheFreeSpace`. On real processes with small disks, replicas exited without the fix, and none with it.

**Cost.** During an outage, commits are refused earlier: behind one reservation, a backlog reserves up to 6 times its size. At first no row had the backlog's total,
which was [a bug](bug-core-91-restart-inflates-drain-estimate.md).

**Limit.** The space is only accounted for. If another program takes it, or an earlier release admitted the backlog, the drain can still fill the disk.
The replica then exits without acknowledging the write, as documented.

## Compactions

A model-run fixer asked whether the replica's own work can take that space, and it could. A compaction copied the live values in the oldest quarter of the blob files before it deleted anything, whatever the free space.
With 44 MiB of such values and a minimum of 4 MiB, one wrote 8.5 MB. So a replica could exit with `ENOSPC` before it had answered `DISK_FULL`, with or without a drain. No confirmed data was lost.

**Fix.** Before each flush, `BlobCollection` lowers RocksDB's age cutoff to the number of files whose live values fit in half of the available space, counting the largest files. A database opens with a cutoff of 0.
Admission is unchanged. Counting all blob files as needed space was rejected on paper, because it refuses commits on disks that are far from full.

**Tests.** `BlobCollectionTest` and `RocksStateStoreTest.copiesNoBlobsWithoutAvailableSpace` fail without the fix. They replace `compactsWithinTheMinimumFreeSpace`, which required the bound on a disk with ample space too.
`copiesBlobsIntoHalfOfTheAvailableSpace` fails if the limit is all of the available space.
A process with only the store wrote 4 KiB values to a tmpfs, with a minimum of 16 MiB. No whole replica was run for this.

| workload | tmpfs | before | after |
| --- | --- | --- | --- |
| new keys | 5 sizes from 300 to 500 MiB | `ENOSPC` in all 5 | nearly full in all 5, with no failed write |
| overwrites of 40,000 keys | 240 MiB | `ENOSPC` | nearly full, with no failed write |
| the same | 280 and 320 MiB | completed, with 53 and 92 MiB free | completed, with 34 and 73 MiB free |

**Cost.** Garbage is collected more slowly on a disk with little room. No value is copied while one file's live values exceed half of the available space, which takes less than about 512 MiB. Files without live values are still deleted.

## Tables

Nothing bounded the tables that a compaction rewrites: usually 12 of level 0, of up to 48 MiB each, and the next level. Postponing it was first rejected, since RocksDB stops all writes at 48 tables.
That was a wrong guess. It stalls no write while automatic compactions are disabled.

**Fix.** `CompactionSpace` computes the input of the largest compaction from the tables' metadata, before each flush. It counts as used, like the backlog, and above the free space the family's compactions are disabled.
A database opens with them disabled. The outbox's last level is left out: only the tombstones of pruning overlap it, and counting it would postpone the compaction that frees the space.
A first version counted it only for new commits, so lookups could still take the room of the compaction that frees pruned data.
RocksDB's own `max_allowed_space_usage` was rejected on paper, because it also fails flushes.

**Tests.** `RocksStateStoreTest.postponesACompactionUntilItsTablesFitOnTheDisk` and `isNearlyFullBeforeItsNextCompactionLacksSpace`. They replace `compactsTablesWithinTheMinimumFreeSpace`, which had 1 GiB free and required a compaction of 11 MiB to finish with an output of 4 MiB.

**Cost.** `DISK_FULL` can start up to about 1 GiB earlier. While compactions are postponed, reads slow down and pruning frees nothing.

**Partly undone.** The postponement [kept disks full](bug-postponed-compaction-keeps-disk-full.md), and is removed. The estimate still counts against admission.

The scripts of the runs on processes, for this bug and for [review/250](bug-review-250-snapshot-download-fills-disk.md), are lost, so they were not rerun on the final code.
