# A nearly full home group admitted cross-group commits

Found by a model that looked into a failing case of [the retry after midnight](bug-api-76-low-disk-refuses-retry-after-midnight.md). With format 1, a commit succeeded although its home's disks were below `min_free_disk_bytes`.

**Cause.** A `Commit` with votes counted as a settlement, since it ends reservations. It also writes the home's part, which the coordinators' share of the reserve does not count.

**Fix.** A nearly full replica refuses every `Commit`. The client then resolves the attempt, which ends the reservations, and reports `DISK_FULL`. An overloaded leader still admits it.

**Test.** `DiskReserveScenarioTest.refusesACrossGroupCommitWhoseHomeIsNearlyFullAndReleasesItsReservation`, the restored case `1, 0, VERDICT` of
`ImplicitDateScenarioTest.returnsTheFirstDecisionWhileDisksAreNearlyFull`, and `CommitTest.resubmitsAResolveThatAFullDiskRefusedBesideACommitWithVotes`.

**Cost.** Such a commit reserves in its participants before it is refused.
