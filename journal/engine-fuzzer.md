# Finding what differs between replicas, and what throws

**Problem.** The simulator had passed 50,000 seeds, and testers then found [a divergence](bug-pruned-release-diverges-replicas.md) and [a crash](bug-effects-read-ends-rebuilding-replica.md) in execution.
Both need a particular old request within milliseconds of a pruning, or during a backfill. Only a fifth of the seeds prune at all, and no restore seed does.
Nobody had fuzzed the requests of zone moves and executors either, since generated frames never reach the states that accept them.

## Options

| option | result |
| --- | --- |
| A phase of the whole cluster, with slow checkpoints, wiped disks and a replaying member | Not built. Each try costs seconds of simulated agreement on 7 replicas, and the request still has to hit a window of one checkpoint. |
| A random workload on bare engines | It exists for commits. For restores, moves and executors it would have to script each procedure again. |
| **Continue a finished seed's log on three engines** | Chosen. The run supplies the states and nearly valid requests. The windows stay open, because one engine never stores a checkpoint and one has no history. |

The block is drawn by the kind of its requests, or the few blocks of an acceptance would be rare. The fuzzer signs watermarks and verdicts for the other groups, since a home prunes nothing without them.

## Results

With each bug planted again, the first failing seed was 0 for the divergence, 47 for the crash, and 58 for [the second outcome](bug-queued-commit-is-aborted.md), which a tester found meanwhile.

It found three bugs, and no exception:

| bug | cause | test |
| --- | --- | --- |
| After a restart, leases that a restore had reinstated got other origins than on a running replica, so a compensation could have split the group. | The redo log has one list of origins for a block. A commit of rules version 1 added none, and its replay took those of the next commit. | `RedoLogTest` |
| The effects of a commit from rules version 3 were pruned 393 days before its `retained_until`. | Its last chain left the backlog in the block of the migration's last step, which saw it neither there nor in its row. A later run showed a second way: while the migration waited for such a commit, pruning passed its first result. | `LeaseRetentionTest.keepsAPartlyAppliedCommitThatLeavesTheBacklogInTheLastBlockOfTheMigration` |
| A repair got a second certified outcome, `ABORTED`. | An imported abort, or a planner's commit under the repair's name, is pruned before the mark of the missing part. A later compensation then aborted the repair again. It now gets a reply without an outcome, since the pruned date already excludes the repair. | `LeaseRetentionTest.recordsNoSecondOutcomeForARepairWhoseDateIsPruned` |

The fixes need rules version 5. All three showed only in restore seeds, in 5 runs. After the first two fixes, 120 restore seeds and 80 zone-move seeds passed with 12 rounds each, and the third bug was the only failure in 600 seeds with 6 rounds.
One failure was a false alarm: the check compared `retained_until` with a wall clock that had stepped back. It now uses the group clock.
One round added 4 to 11% to the CPU time of 100 seeds (216 s against 195 and 209 s, on an overloaded machine).

## An exception in execution still stops the replica

I considered executing the block again with the failing request refused. I decided against it:

- The refusal would be certified, so every later release would have to reproduce the exception to replay that block.
- An exception at a block's start or end comes from commits that are already certified. No refusal can undo those.
- An exception that shows a damaged state would become a wrong answer, and each trigger would cost a rebuild of the engine.

A replica signs a block's receipt only after it has executed the block. So a block that throws everywhere has no certified result, and a release that turns the exception into a refusal needs no rules version to execute it.
The group loses time and no data. What remains is to keep triggers out, which every seed now checks, also for new fields.
