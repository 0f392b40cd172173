# Zone moves

## Problem

A zone's group was fixed at `cluster init`. A terminal that grew, or a berth that turned hot, could get no more machines, and quiet zones could not be merged.

The sequence is that of Vitess: copy, replay the changes, stop writes with a timeout, switch. Groups share no store and trust no single replica, so each step is an ordered request with a certified reply.

## Where the copied records live

| option | for | against |
| --- | --- | --- |
| The source emits records as results, and the command follows its stream. This was the design on paper. | No extra rows | The command verifies all traffic of the group. A resumed command must find its position in the stream. A restore of the target needs a second export path once the blocks are pruned. |
| The source appends records to numbered pages in its state, and a request returns one. **Chosen.** | The command has no state: the target names the next index, and the source returns that page. A restored target uses the same two requests. | The source stores the zone twice until the purge. |

The pages hold absolute puts and deletes in execution order, so the scan and the live changes need no merge. The target's leases are always a subset of the source's at that point, and a put never overlaps a stale lease.

The target repeats each page in its stream. That was meant for its consumers, and it also made restores simple: the shard's record has the pages and the activation between the lost commits, in the right order, also after a move there and back.

## What was left out

| on paper | built | why |
| --- | --- | --- |
| The seal carries the target's certified digest. | It carries the bare digest. | Only the operator may seal, and the operator already signs the routing. The target compares the digest again at the activation. |
| A freeze has an absolute expiry. | It has a duration and an index. | The command needs no group clock. A leader that withholds the request gains one bounded pause. |
| Every move freezes. | A seal is tried first. | The seal's conditions are sufficient by themselves, so the freeze serves only progress. The model has no freeze for that reason. |
| The acceptance asks the target for the source's lost outcomes. | No new step | The plan reads each decision's state from its current home, which is the target. |
| `--grant` | A refusal that names `member edit`, and `--end-streams` | `terminal add` does the same. |

## The model

`models/zone_move.pml` has 1,706 states and 9 broken variants. `SEAL_BEFORE_ACKNOWLEDGEMENT` matters twice: the acknowledgement orders each resource's versions across the two streams, and it puts every change of the zone into the source's shard before the seal.
`PURGE_WITHOUT_BACKUP` shows why the command waits for the target's consumers before it signs the end, and why a purge needs a backup.

## What went wrong on the way

| found by | problem | fix |
| --- | --- | --- |
| reading | A resource whose only commit is queued has leases but no version, so the scan does not list it. | Its first version exports all of its leases. `copiesResourceWhoseFirstCommitIsQueuedDuringScan` |
| reading | After a move, a late `Resolve` in the old home overwrote the row that locates its part of the winner. | The release merges. `keepsPartOfFormerHomeAfterLateResolve` |
| reading | An outcome that a restore of the source had lost, and the target's later one, counted as a fork: the target's receipts declare no restore of the source. | The verifier takes the restores from the membership log. `auditsMovedOutcomeAfterRestore` |
| reading | A restored source named a part as missing although the target had its effects, and a compensation skipped it. | The state `MOVED` |
| the simulator's faulty coordinator | A scan with `shard_map_version` = 2^32 - 1 threw an exception in a replica. | The version is unsigned. `servesEarlierSnapshotUntilPurge` |
| a run at 670 commits a second | One page for two round trips gave 0.3 MiB/s at a latency of 100 ms, about the hot zone's own rate of changes. | Up to 16 pages in each round |

## Cost

Without a move, a part costs one test of a flag, and each effect one test of a null reference. After the first move, each resource caches its placement, and each attempt looks up its home in a map.

An import changes rows that the redo log cannot repeat, so the target flushes its resources at each checkpoint during the copy.

## Figures

The machine ran other work, with load averages of 40 to 100 on 32 cores, so the times are upper bounds.

| run | result |
| --- | --- |
| The engine alone, 30,000 commits of 12 effects, best CPU time of 14 passes, 3 alternating runs | 6.2 to 8.8 µs for each commit before, and 6.3 to 8.9 µs after. The noise hides any difference. |
| 2 groups on 8 cores at 60 to 100 decisions a second, 8 moves | Pauses of 17, 20, 29, 43, 82, 167, 173 and 641 ms, and no refused decision |
| A zone with about 400,000 leases, 5.8 MiB on disk | 21 MiB of pages. The command took 31 s at the default rate, and 23 s for the move back without a limit. |
| `simulate --zone-moves`, seeds 0 to 79 | 298 completed moves, 168 returns and 31 cancellations. Each of the 5 interruptions hit each of the 8 steps at least twice. |

The effect of a copy on the other zones' p99 is not measured: the p99 of all commits varied between 27 and 393 ms from second to second in that run. It needs a quiet machine.
A later run, also on a busy one, moved a zone of 2.6 million leases beside 50 commits a second in another zone of the source. Their p50 / p99 were 14 / 196 ms before, 19 / 178 ms while the names were read, 14 / 64 ms during the copy, and 6 / 15 ms afterwards. An earlier rise of 9 to 28 times did not recur.

## The time to read the source's history

With a heap of 128 MiB, the names took 4.3 s for 200,000 commits of another zone, and 21.6 s for as many of the moving zone. Only repairs are held in memory.
The second case sent 256 names in each round trip. With 8 such pages in each, 100,000 commits took 9.3, 10.3, 10.5 and 11.4 s, against 13.3, 14.7, 15.7 and 16.2 s in alternating runs (`BusyZoneMoveTest.sendsTheNamesOfALongHistoryInFewRoundTrips`). The command now also prints the block that it has reached.
At these rates, a week of 150 decisions/s takes from half an hour to 2.6 hours, and an interrupted command reads from the start. The zone is served meanwhile. The rest was not profiled.
