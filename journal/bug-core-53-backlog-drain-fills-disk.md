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

**Still open.** A model-run fixer asked whether the replica's own work can take that space, and it can. A compaction copies the live values in the oldest quarter of the blob files before it deletes anything, whatever the free space.
With 44 MiB of such values and a minimum of 4 MiB, one wrote 8.5 MB: `RocksStateStoreTest.compactsWithinTheMinimumFreeSpace` is expected to fail. By proportion, the default of 1 GiB is too little
from about 4 GiB of lease pages and backlog rows; that size was not run. So a replica can exit with `ENOSPC` before it has answered `DISK_FULL`, with or without a drain. No confirmed data is lost.

Two fixes were rejected on paper. Counting all blob files as needed space is a true bound, but refuses commits on disks that are far from full. Pausing the garbage collection on a nearly full disk keeps it from ever freeing the space.
Lowering the collection's age cutoff with the free space looks sound, but does not bound the tables that a compaction rewrites, and was not built.

The scripts of the runs on processes, for this bug and for [review/250](bug-review-250-snapshot-download-fills-disk.md), are lost, so they were not rerun on the final code.
