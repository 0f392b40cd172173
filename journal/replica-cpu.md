# Replica CPU time near the capacity

## Why `023912f` refused at 4,000/s

The benchmark now names the limit that refuses. In later builds it was nearly always the client's admission window, with the replicas' cores full; the request pool never refused a call.
Profiles and logs of `023912f` on 2 groups showed these causes, whose shares of [the regression](cross-group-comparison.md) were not separated:

- The limit on a relayed frame was below what the client sends, so a busy leader closed the coordinator's connection about 20 times in 3 minutes.
- A batch that timed out was parsed 8 times by the leader and twice by each follower. Clients then carried votes, whose signatures every replica verifies: 4%.
- [Queued commits lower the capacity](commit-window.md).
- The compiler took 10 to 28% of the replicas' CPU time.

## Where the time goes

Percent of a follower's CPU time without the compiler, with 2 groups and parallel votes, from one profile of three followers each:

| work | 1,040/s | past the capacity |
| --- | --- | --- |
| for each block: signatures, syncs, sockets | 50 | 19 |
| execution | 19 | 32 |
| launches: storing, withdrawing, the barrier, hints | 8 | 11 |
| parsing; of which the frame-limit scan | 7; 1.4 | 5; 0.6 |
| checkpoints and RocksDB | 4 | 13 |

The first row is library and kernel code, which only fewer blocks reduce. In the others, no method of ours has over 1%. A target of 1.4 ms a commit leaves about 115 us for each of the 12 replicas
that execute a mean decision. Launches that lose cannot save more than a tenth, so they were not redesigned.

## Changes

Machines varied too much to time these from end to end. Each share is that of the code in a profile before the change, and so bounds its gain.

| change | share |
| --- | --- |
| A table of weak references finds a batch that is already parsed. | up to 12% of an overloaded leader, 2.5% of a follower |
| `HoldSummary` rules out conflicts from one array, and the hold index exists only while queries need it. | 3%; afterwards about 1.3% |
| No RocksDB lookup for each block to learn that the history is complete | 1.4 to 3.3% |
| The provisional store keeps its spare segments, instead of faulting in new ones. | 1.1 to 1.6%; afterwards not visible |
| Later results of a commit are encoded without parsing. | 1.3% |
| The change index is written in sorted runs. | up to 2.6% |
| A queue drops its admission index when no claim uses it. | 0.7% |
| `multicore.options` enlarges the engine cache and the provisional store 4 times. | With about 5 times: 15,199 to 18,099 commits/s in one group, one run each. The second also had two of the changes above. |

## What did not help

Half of the followers of one cluster had the option, and half did not. Cells are their event loops' CPU time, in percent of a core.

| option | with | without |
| --- | --- | --- |
| allocation prefetching, with the one-core heap | 131; 58 | 128; 58 |
| huge pages and no trimming for `malloc` | 133; 59 | 134; 59 |
| no uncommon traps, against deoptimization | 124; 153 | 119; 149 |

## Results

4 groups on 14 cores, with the commands of [the performance page](../docs/performance.md), defaults and `check` passing. The new builds have AOT caches and all other changes since `023912f`.
**Each cell is one run**, and the host of the `023912f` and `3e3545c` rows was contended. Latencies are in ms.

| offered | build | commits/s | refused | commit p50 / p99 | launch, read, delivery p99 | replica ms a commit; of which the compiler |
| --- | --- | --- | --- | --- | --- | --- |
| 600/s | `023912f` | 597 | 0 | 28 / 61 | 115, 71, 111 | 10.1; 0.9 |
| | `3e3545c` | 594 | 0 | 14 / 41 | 100, 43, 76 | 14.0; 3.6 |
| | `4d43eee` | 584 | 0 | 17 / 40 | 89, 50, 76 | 12.4; 3.2 |
| 4,000/s | 0.1.0 | 3,341 | 12,243 | 251 / infinite | infinite | 4.1; 0.3 |
| | `023912f` | 3,589 | 7,600 | 501 / infinite | infinite | 4.0; 0.4 |
| | `3e3545c` | 3,954 | 0 | 46 / 388 | 429, 333, 534 | 3.1; 0.5 |
| | `4d43eee` | 3,963 | 0 | 33 / 171 | 315, 203, 269 | 3.2; 0.5 |

With `--coordinators 3 --no-check --rate 400 --ramp 3:90:10 --ramp 93:75:28 --seconds 180`, `4d43eee` first refused at about 6,000/s, and peaked at 9,264/s. Past the peak a commit cost 1.56 ms.

**The targets are missed, and CPU time at 600/s has risen.** With the AOT cache the compiler still uses 2 of the 14 cores after 100 s, and the event loops take 8.8 ms a commit instead of 8.2.
No rate was shown to hold a p99 of 100 ms, apart from 600/s. At 4,000/s the cores are 92% busy, and a young collection takes 20 ms on average.

One group on 14 cores held a p99 under 100 ms from 11,000 to 18,600/s in one ramp, and peaked at 21,300/s. Checkpoints, flushes and compactions then take a third of its CPU time.

## Untried

| design | estimated gain |
| --- | --- |
| Apply a queued commit's resources together, so that a part has one or two results | 5 to 7% near the capacity, for slower reads |
| An outbox in append-only files | 4% |
| Rows of lease changes instead of whole pages | up to a fifth in one saturated group |
| A leader that stops proposing, instead of blocking, behind its checkpoint thread | fewer leader changes past the capacity |
