# A used disk quota never ended

Found by a model-run tester, in 2 of 2 runs, before the release. A group's only active coordinator used its [quota](disk-quota.md). Three retention periods later it still got `DISK_FULL`, and nothing was pruned. The error said that the disks were nearly full, while all replicas were ready.

**Cause.** Pruning needs blocks, and a replica requested them only while it was nearly full. The quota stops the coordinator before that, and its client then signs no attempt.

**Fix.** `DiskReserve`, which refuses the commits, also tells `PruningTrigger` when blocks are needed: now also while any coordinator is above its quota.
The client's message names the quota and the share of `min_free_disk_bytes`, since a launch reply has one flag for both.

**Tests.** `DiskReserveScenarioTest.prunesWithoutRequestsWhileACoordinatorIsAboveItsQuota` and `namesTheQuotaInARefusal`.

**Cost.** An otherwise idle group orders one small block every 148 s, by default, while a quota is used.
