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

## All changes together

Six clusters of 50 one-core machines ran at once: 10 groups on 46 hosts, 3 terminals, 2 coordinators and 2 ledger shards. Each ran both versions, in seconds 300 to 420 of a cold start.
The first three ran `f167fa2` and then `332a722`; the others `3618081`, which has the same defaults, and then `f167fa2`. Each cell lists the clusters in that order.
**All 12 runs pass `check`**, with `--signature-interval 16`. Each committed 1,484 decisions/s, with none refused or unknown, and a first-choice share within 0.3 points of the reference's 20 s sample.
CPU is the whole host's, with the tunnel and stolen time. The difference includes every commit between the versions, such as [the vote ceiling](vote-ceiling.md).

```sh
fenceline bench --profile port --rate 150 --ramp 15:70:10 --seconds 420 --warmup-seconds 300 --history history.bin --compact-history
```

Servers add `-XX:+AlwaysPreTouch -XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=10`, and coordinators `-Xmn1500m -Xms1800m -XX:+AlwaysPreTouch`. `leader_startup_grace_ms` is 180000.

| measure | `f167fa2` | after | target |
| --- | --- | --- | --- |
| single-group p50, ms | 26.3; 26.4; 27.4; 28.1; 26.7; 29.8 | 20.7; 22.9; 23.3; 20.6; 21.6; 20.3 | |
| single-group p99 | 60; 67; 65; 68; 69; 98 | **42; 51; 52; 45; 45; 44** | 25 |
| single-group p99.9 | 93; 107; 101; 111; 110; 218 | 61; 74; 92; 62; 61; 65 | |
| multi-group p50 | 52.6; 53.1; 54.9; 56.3; 53.6; 58.8 | 37.7; 41.5; 43.0; 37.7; 39.1; 37.1 | |
| multi-group p99 | 96; 108; 106; 109; 109; 156 | **64; 80; 78; 68; 67; 67** | 50 |
| multi-group p99.9 | 128; 157; 140; 156; 152; 340 | 83; 105; 145; 86; 85; 92 | |
| delivery p99 | 166; 174; 180; 184; 185; 233 | 131; 161; 149; 135; 130; 133 | 250 |
| read p99 | 112; 114; 119; 124; 122; 147 | 88; 108; 99; 88; 88; 88 | |
| attempts for each decision | 1.021 to 1.022 | 1.004 | |
| a host with one follower, % busy | 29; 30; 32; 29; 33; 33 | **33; 36; 34; 32; 33; 35** | 30 |
| with two followers | 62; 63; 63; 59; 56; 58 | **63; 65; 63; 61; 64; 62** | 60 |
| with a leader | 51; 49; 50; 56; 54; 55 | **55; 56; 55; 57; 52; 55** | 50 |
| with a coordinator at 750/s | 65, 62; 73, 50; 74, 54; 65, 72; 68, 66; 80, 74 | 61, 48; 57, 55; **75**, 60; 66, 58; 59, 62; 62, 64 | 70 |
| leader changes, all of them [handovers from a starved host](leader-host.md) | 0 | 0; 1; 2; 1; 1; 0 | |

The p99 fell by about a third, and still misses both targets. Followers and leaders use about 3 points more, presumably for the larger number of blocks.
