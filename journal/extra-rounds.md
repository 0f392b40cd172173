# Extra rounds set the 99th percentile

## Method

50 one-core machines: 10 groups, 3 terminals, and 2 coordinators at 750 decisions/s, which share the middle terminal. Hosts differ too much to compare
two clusters. So a throwaway build switched between variants every 7 s, by the wall clock, in one warm cluster, and logged each commit's rounds and
each round's waits. A variant got 35 to 70 s in all. **These are single runs, without `check`**, and they omit the driver's lag. One stall of a host moves a variant's p99
by tens of milliseconds, so the medians and the shares are the firmer figures. Coordinator A's host was slow (70 to 90% busy, up to 15% stolen), and B's typical.

## The problem

At `f167fa2` a median round was 2.8 ms in the client's batch, 3.4 on the network, 7.4 until the next block and 10.8 for the two phases. With no extra round,
B's single-group p99 would have been 46 ms, and it was 59.

| cause of an extra round | share of its class |
| --- | --- |
| single-group winner: rank 1 spans groups, and its hint was stale | 1.4% |
| single-group winner: rank 1 is hinted infeasible, but only in another group | 0.4% |
| multi-group winner: rank 1 was in the home group alone, and its hint was stale | 1.6% |
| multi-group winner: rank 1 spans other groups, and its hint was stale | 0.7% |
| either: the choice came before the launch was acknowledged (not a round, but as long) | 0.3% |

I had expected the known rejections in another group to dominate. Stale hints do, and one coordinator makes most of a terminal's commits, so it causes most of them itself.

## Options

| option | verdict |
| --- | --- |
| Name fallbacks that add a group | A third of all decisions would pay a round to save 2% one. [Measured before](fallback-candidates.md). |
| Refresh the hints, or have replicas push changes | It repeats speculation on 7 replicas. Not built. |
| The client remembers the leases that it has committed since each hint | **Chosen** (`RecentLeases`). It costs 1.7 points of the coordinator's core, and misses other coordinators' commits. |
| Reject a branch by an unordered read at the choice | It needs the read barrier, which on a busy berth is as slow as the round, and 14 packets. Not built. |
| Let the requests of a late commit skip the client's gap and the block interval | **Chosen.** An extra round then takes about 14 ms instead of 24. |

A predicted failure is treated like a hint. The attempt still names the branch and the log judges it, so the first-choice share cannot change.

An early block must not delay the next regular one, or urgency would only move the wait to other requests. It therefore draws on a second token bucket, which
also bounds a client that marks everything as urgent to a quarter more blocks.

## What each gains

Latencies are p50 / p99 in ms.

| variant | B: single-group | multi-group | A: single-group | multi-group | B's share with an extra round, single; multi | B's host |
| --- | --- | --- | --- | --- | --- | --- |
| neither | 25.5 / 58.6 | 51.5 / 95.0 | 27.7 / 67.7 | 56.8 / 111.6 | 2.6%; 3.9% | 69% |
| + recent leases | 25.0 / 52.4 | 50.2 / 81.0 | 27.9 / 80.7 | 56.4 / 116.7 | 1.6%; 1.0% | 69% |
| + urgent requests | 23.7 / 43.9 | 45.0 / 71.5 | 26.9 / 62.2 | 51.8 / 101.2 | 1.5%; 0.9% | 70% |

Urgent requests add about 12% more blocks, and 1 to 2 points on a follower's host. On A, the coordinator's own queue hides the first gain.

The goal of under 1% is met only for multi-group winners. A single-group winner still takes two rounds when rank 1 fails in another group alone, whether
or not the client expects it. But the p99 of all single-group commits is now within 3 ms of that of the one-round commits.

## What did not help

| attempt | result |
| --- | --- |
| `SCHED_IDLE` for the compiler, RocksDB and history threads | p99 of the two phases: 22 and 26 ms, against 23 and 31. Commit p99 moved both ways. A saturated core would starve them. Not kept. |
| A scheduler slice of 0.3 ms for the event loop | 26 and 29 ms. Not kept. |
| Flushing commit replies before the next round, and a relayed launch linger of 10 ms instead of 25 | 0.5 ms less at B's median, and 0.6 more at A's. Not kept. |
| Making blocks with only `Finalize` requests cheaper | They are 1 or 2 of 60 blocks a second, so it was not built. |
| A `Commit` is urgent after 1.15 times the usual round, not 1.4, with twice the budget | 1.6 to 2.8 ms less at the multi-group median, for 1 to 5 points on the coordinator. Not kept. |

## What is left

Near B's p99 of 45 ms, a single-group commit has 1.16 rounds, and spends 20 ms in the two batching waits, 8.5 on the network and in the client's queue, and 15 in the phases.
A p99 of 25 ms needs a block every 5 ms or so. Without pacing the phases took longer (13 ms instead of 11.5), and hosts with two followers were 69% busy instead of 59%.

A leader collects its young generation for 12 to 27 ms every 12 s, and a coordinator for 20 to 45 ms every 30 s. In one run, all groups were also 30 to 50% slower for 0.2 s
of every 2 s, at the same wall-clock phase. The hosts' tunnel process wakes with that period.
