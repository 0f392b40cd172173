# Applying a backlog filled the disks

Found by a model-run tester of the core. A group committed behind a reservation in doubt until it answered `DISK_FULL`. Once the reservation
was settled, the backlog's results took the reserve, and replicas exited with `ENOSPC`.

**Cause.** Admission counted only what was written. A commit in the backlog has yet to write its results, and nothing bounded their sum.

**Fix.** Each replica subtracts an estimate of those writes from its free space, so it refuses commits while the drain still fits. The estimate is local
and affects only admission, so no block, row or rules version changes. Pausing the drain was rejected on paper: it needs a replicated input, and
the commits that wait can be neither delivered nor pruned.

**Tests.** `DiskReserveScenarioTest.refusesCommitsWhileTheBacklogNeedsTheFreeSpace`, `CommitBacklogTest.boundsTheBytesOfADrainByTheNumberOfSettlements`
and `RocksStateStoreTest.countsPendingWritesAgainstTheFreeSpace`. On real processes with small disks, replicas exited without the fix, and none with it.

**Cost.** During an outage, commits are refused earlier: behind one reservation, a backlog reserves up to 6 times its size. No row has the backlog's total,
so a restarted replica counts each commit 3 times for every waiting resource, until the backlog is applied.

**Limit.** The space is only accounted for. If another program takes it, or an earlier release admitted the backlog, the drain can still fill the disk.
