# A restart made a small backlog refuse every commit

Found by a model-run tester of the core. After a rolling restart of 3 followers beside a backlog of 10 MB on 200 accounts, a group answered `DISK_FULL` with 4.3 GiB free.

**Cause.** [core/53](bug-core-53-backlog-drain-fills-disk.md) kept the backlog's total only in memory. A rebuilt engine, also after a rollback or a snapshot, used the sum over the resources, which counts a commit once for each of them.

**Fix.** Under rules version 3, `EngineRow` has the bytes that this sum repeats, so every replica has the same estimate. The field starts at 0 and never exceeds the true value, so an earlier release's backlog needs no migration.
Scanning the commits at each rebuild was rejected: a backlog can fill most of a disk. A replica's status now names the backlog too.

**Tests.** `CommitBacklogTest.boundsTheBytesOfADrainByTheNumberOfSettlements` also compares a restarted engine's estimate, which failed before. `boundsTheDrainOfABacklogThatBeganUnderVersion2` checks the upgrade. In the tester's script, 10 of 10 commits now succeed.

**Cost.** One field in a row. A commit that an earlier release has queued still counts once for each resource.
