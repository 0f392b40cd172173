# What is left of a decision's cost

This entry continues [the cost of a decision](decision-cost.md). Four groups on 14 cores should carry 9,000/s on 1.4 ms a commit. **That is still missed.**
Only [compactions](compaction-cost.md) had a cost that one change could halve. Every other candidate is worth at most 5% of the replicas' CPU time.

## Method

A real cluster on a shared machine is overloaded in another way in each run. So the simulator, without its monitors, ran the port profile in 4 groups at 7,000/s for 14 s, with a mean commit latency of 23 ms.
A throwaway copy of `Engine` recorded the blocks and launches of one follower of each group. A driver replayed the first half on RocksDB 5 or 6 times in one JVM, compared every receipt, and reported CPU time for each phase.

The same code took 69 to 88 us a commit on different cores. **Two variants that share one core agree within about 1%,** so each comparison is such a pair.

| for each commit, over one replica of each group | |
| --- | --- |
| CPU time, us: execution; parsing; hints; launch barrier | 78; 12; 9; 4 |
| the same: checkpoint thread; flushes | 9; 4 |
| allocation, kB: execution; parsing | 28; 10 |
| requests; forwarded votes; forwarded verdicts; launches | 1.7; 1.6; 0.6; 3.4 |
| parts in the log; `Applied` results; committed parts | 2.7; 2.8; about 1.6 |
| kB: batches, of which Merkle paths; parts; launches; results | 1.4, 0.46; 0.75; 2.9; 1.6 |

## What was built

Execution is about a quarter of a replica's CPU time.

| change | execution, us a commit, in each pair | kept |
| --- | --- | --- |
| `SettlementPrefetcher` reads 16 reservations together before their votes count, and `VoteTally` uses arrays | 80.7 to 76.1; 79.7 to 75.6; 77.3 to 75.1; 76.2 to 73.8 | yes |
| One `Footprint` for admission and the hold, a queue that keeps its heap, and a vote serialized once | 74.0 to 73.6; 72.2 to 72.3 | only the last |
| Those, and the parts of votes resolved together with their fallbacks | 75.2 to 74.7; 68.2 to 67.5 | no |
| `prefetchw` for allocations, as in `multicore.options` | 82.3 to 84.6; 81.3 to 82.7 | no |
| No compact object headers | 87.3 to 88.5 | no |
| The JVM's default inlining limits | 87.6 to 83.5; 83.8 to 81.1 | no: [a cold start](aot-cache.md) would pay for the doubled compilation |

I had expected 12% from the prefetch. Counting votes did fall by half, but the prefetch took most of that: about 25 ns for each cache line, however many loads are in flight.
So only fewer lines would help, not a better order.

Two changes have only a profile as evidence. A history read looked up the backfill boundary in RocksDB each time, which was 0.3% of the CPU time.
The timer of `IdleMarkSync` woke two threads, and now wakes one: 1.4% and 0.8% without its syncs, in one profile each.

## What was computed and not built

Each figure is the share of the affected code in a profile at saturation, times the part of it that the design removes.

| design | % of the CPU time | why not |
| --- | --- | --- |
| No fallback candidate in an attempt | 3 to 5 | It [raises p99](fallback-candidates.md). `BEST_ONLY` already offers it. |
| Later results of a commit omit its part | 2 to 2.5 | `Applied` results are 73% of the result bytes, but only about 40% of them are repeats. Every consumer would have to keep earlier results. |
| Packed rows in the change index | 2 | It changes catch-up. |
| Holds in one array for each resource | 1.5 | The objects would remain for conflicts and large counts, as a second path. |
| Forwarded Merkle paths that end where they join | 0.7 | A new frame format. |
| Frames parsed without copies | 0.4 to 1.1 | Beyond the first 0.4, one waiting launch would retain its whole frame, which no limit counts. |
| Less work on the replicas that give no hints | under 1 | They already only store the parts and pass the barrier. |

Together they would not reach the target. A commit's marginal cost of about 1.65 ms already exceeds the 1.55 ms that 14 cores have for it at 9,000/s, before any block's signatures and syncs.

## End to end

The local terminal at 5,600/s from 3 coordinators, seconds 65 to 90, alternating on a 32-core machine that ran nothing else. All pass `check`.
The later build has this entry's changes, [the compaction fix](compaction-cost.md), whose gain mostly comes later than this window, and [fewer Resolve requests](bug-overload-collapse.md). They were not timed separately here.

| build | replica CPU time a commit, ms | refused, of 140,000 | commit p50, ms | p99 | vCPU wait in the run, s |
| --- | --- | --- | --- | --- | --- |
| `4d7ff9bf` | 2.79; 2.32; 2.33 | 35,752; 3,827; 8,578 | 468; 119; 264 | infinite in all | 290; 28; 31 |
| `91d8fecb` | 2.22; 2.20; 2.26 | 0; 3,411; 0 | 121; 108; 68 | 646; infinite; 495 | 108; 120; 48 |

The median CPU time fell by 5%. An earlier series of ramps, bursts and leader faults was lost: the host withheld over a third of the machine's CPU time, and my script misread the timeline.
