# A disk quota for each coordinator

## The problem

One coordinator could fill a group's disks, and all then got `DISK_FULL` until retention freed the space. [An earlier entry](bug-limit-8-one-coordinator-burdens-others.md) argued that only an operator can set a quota,
since a sole coordinator must get the whole disk. That holds only for the whole disk. Switches divide their buffers without a setting: a queue may grow while it is below a multiple of the free space.

## Options

Only the last was built.

| option | drawback |
| --- | --- |
| Equal shares for all members of the cluster file | Most coordinators never use a given group. |
| `SharedCapacity`, a multiple of 1 | A sole coordinator gets half of the disk. |
| Shares of the reserve only | The others get under 1 GiB for a week. |
| Counts in each replica's memory | One restarted replica forwards what the others refuse. |
| **A multiple of 8, on replicated counts** | A sole coordinator gets 8/9 of the disk. |

The engine adds a generous size for each request to its sender's count, and reduces all counts as it prunes. That is an exponential window with the retention as its mean, and needs one number for each coordinator, not one for each interval.
A replica scales the counts down to the real size of its state, since compression makes any estimate wrong by a multiple. No result depends on them, and admission stays local because the free space is.

A refused commit is normally resolved, which stores a result. So launch replies tell a coordinator above its quota to sign no attempt, and its other requests may take only as much as is left.

## Tests

`DiskReserveScenarioTest.commitsAfterAnotherCoordinatorHasOfferedADiskOfDecisions` used to set the nearly full flag after 50 decisions, with a constant free space. It now takes the free space from the size of the state,
and also restarts all replicas. `answersLookupsBeyondTheQuotaWithoutFillingTheDisks` and `commitsForACoordinatorAgainOnceSpaceIsAdded` cover the rest.

## On processes

One run: 7 replicas, each on a tmpfs of 260 MiB with a minimum of 16 MiB, on a busy machine. One coordinator committed about 1,450 decisions/s of the port mix, and reached its quota after about 130 s, with 100 MiB free.
Most of that is the room for the next compaction, which rewrites nearly all tables of so small a state. After 20 s more of that load, the other coordinator committed about 100 decisions/s for 15 s without an error. No replica exited.

During the flood, replicas were nearly full for moments, which refuses every coordinator. The likely cause is that a compaction's output counts twice until the next estimate, and that the quota is higher while its input is left out.
The margin of the quota was about 10 MiB on these disks. No larger disk was measured.

## Limits

Three coordinators that flood in turn leave 1/729 of the disk until the first one's data is pruned. A faulty replica can order a coordinator's batches beyond the quota while it leads, and forward its requests that start no work.
