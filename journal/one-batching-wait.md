# One batching wait

## Problem

[The trace](../docs/latency.md#the-stages-of-a-commit) of a median single-group commit on one-core hosts was 21.7 ms: 0.6 of driver lag, 7.5 in the client's queue, 2.2 in the leader's,
3.3 and 4.5 in the two phases, 3.0 on the network and 0.3 of verification. At p99 the two queues took 15 ms. A relayed read waited at three more places, and a delivery for a poll.

## Method

Experimental builds switched variants every 4 s by the wall clock, in one warm cluster, and logged each commit's stages. A variant got 16 to 24 s. **Each table is one run**, and the one-core runs are without `check`.
The same hosts' speed changed by a quarter between runs, so compare only within a table. A p99 moves by 10 ms between equal variants. Latencies are p50 / p99 in ms.

## Who waits

5 groups on 23 one-core hosts, with one coordinator at 750 decisions/s, before parallel voting. The hosts had a CPU burst every 2 s, whose commits are omitted.

| variant | single-group | leader's queue at p50 | a typical leader: blocks/s; % busy |
| --- | --- | --- | --- |
| both wait | 21.7 / 53 | 2.2 | 84; 59 |
| a flush every 10 ms, and no pacing at the leader | 19.0 / 51 | 0.5 | 109; 66 |
| that flush starts the block, and votes wait for it (**chosen**) | 18.0 / 49 | 0.3 | 90; 63 |
| the same, every 7 ms | 15.8 / 38 | 0.3 | 111; 71 |
| a timer of 10 ms for each group | 16.6 / 49 | 0.3 | 92; 67 |
| a timer of 7 ms for each group | 16.7 / 71 | 0.5 | 113; 69 |

I expected 7 or 8 ms to carry over to the standard cluster. It did not: there a coordinator has 7 groups, the groups of one terminal have two coordinators, and parallel voting adds work.
[A host near 70% busy stalls](latency-tail.md). For its two coordinators, also without the bursts:

| variant | single-group | % of the time that one leader of a shared group stalled; blocks/s |
| --- | --- | --- |
| the round trip less 4 ms, about 13 (**chosen**) | 23.4 / 78; 20.7 / 53 | 2.2; 114 |
| that, but both wait | 24.2 / 62; 22.9 / 56 | 1.8; 84 |
| 8 ms | 22.4 / 65; 20.6 / 62 | 4.3; 126 |
| 12 ms | 23.4 / 74; 21.6 / 70 | 3.6; 112 |

**So the single wait gains 1 to 4 ms of the median and nothing measurable at p99**, and it costs the followers' hosts 3 points, because each coordinator of a shared group starts blocks.

Two later runs, without bursts:

| variant | single-group | followers' hosts, % busy |
| --- | --- | --- |
| the chosen rule | 25.6 / 73; 23.0 / 65 | 55.6 |
| + at most one block in 1.2 commit times | 28.3 / 74; 23.9 / 60 | 55.8 |
| that, and each group's packet leaves before the next group is signed (**this part kept**) | 26.4 / 70; 23.3 / 59 | 55.1 |
| that limit, and a timer for each group | 26.4 / 77; 24.0 / 62 | 58.1 |

| variant, 3 minutes later | single-group | followers' hosts, % busy |
| --- | --- | --- |
| what is kept | 21.5 / 59; 20.5 / 52 | 51.0 |
| a flush every 18 ms | 24.1 / 65; 23.7 / 58 | 43.2 |
| at most one block in 0.9 commit times | 21.7 / 60; 20.6 / 57 | 49.7 |
| that, and the prepare certificate only for the first 5 followers that voted | 21.7 / 64; 21.4 / 67 | 46.3 |
| that limit, and every sync on the event loop | 21.5 / 60; 19.8 / 56 | 49.5 |

Writing the reply before other work, and yielding the core after each vote, changed nothing. The certificate for 5 followers is the reverted commit "Send a prepare certificate only to the first voters".

## A wrong rule for the client

The first rule charged 2 ms for each request, up to the interval, and any delayed flush started a block. Two clients near that rate then delayed most flushes a little, and made 128 blocks a second on loopback instead of 84.
A client now either spaces its flushes or does not wait at all. That first rule also lengthened the interval on fast networks, which the leader's own interval does more simply.

## Loopback

Two groups on 6 of 8 cores, with two coordinators at 300 decisions/s in all, so the leader batches. `check` passes. CPU time is the replicas' event loops', in ms a decision.

| variant | CPU | single-group | read | launch | delivery |
| --- | --- | --- | --- | --- | --- |
| a block interval of 12 ms | 9.2 | 13.2 / 32 | 2.5 / 34 | 32 / 71 | 24 / 55 |
| 16 ms (**chosen**) | 7.8 | 16.0 / 27 | 2.7 / 36 | 37 / 64 | 30 / 53 |
| 20 ms | 6.8 | 18.0 / 32 | 2.5 / 44 | 43 / 72 | 36 / 65 |
| 16 ms, and each commit proof at once | 8.2 | 16.2 / 28 | 2.2 / 34 | 37 / 62 | 26 / 50 |
| 16 ms, and reads wait for other packets, as before | 7.4 | 15.7 / 29 | 29 / 61 | 39 / 66 | 32 / 56 |

The targets for CPU time and for the median launch and delivery (26 and 22 ms) need opposite intervals. 16 ms is the longest that keeps launches below their 43 ms before these changes.

## Reads and delivery

A direct read costs a one-core coordinator 14 packets, so reads keep the relay and only skip its waits. On the standard cluster that took a read from 33 / 101 to 16 / 89, for 3 points on the followers' hosts and 5 on the coordinator's.

Pushing pages was not built. A long poll with no pause already returns each block at once, and I expect the poll to replace the TCP acknowledgement that a pushed page would cause.
Halving the pause to 10 ms took a median delivery on loopback from 33 to 26 ms. A one-core ledger shard of 5 groups went from 26 to 44% busy.

## All changes together

Against `023912f`, alternately, with default options. The later builds also have parallel voting, a shorter launch linger and the ahead-of-time cache, so **the differences are not those of batching alone**.
Nothing was refused or unknown, and every run passes `check` except the first one-core run, whose `check` was interrupted.

The standard cluster, in seconds 135 to 175, with each run's two coordinators. The third pair had lost 1 to 3 followers' hosts, and only it has the final rule for the client and the 16 ms cap.

| measure, ms | before | after | target |
| --- | --- | --- | --- |
| single-group p50 | 28, 25; 26, 26; 30, 27 | 30, 21; 25, 24; 32, 27 | |
| single-group p99 | 95, 57; 70, 72; 113, 90 | **79, 62; 66, 63; 94, 69** | 25 |
| multi-group p50 | 44, 41; 41, 45; 49, 47 | 35, 25; 30, 29; 41, 32 | |
| multi-group p99 | 113, 79; 100, 107; 168, 124 | **88, 71; 72, 71; 107, 84** | 50 |
| read p50 | 31, 29; 29, 31; 34, 31 | 23, 13; 16, 16; 28, 19 | |
| read p99 | 96, 88; 90, 94; 128, 122 | **87, 72; 75, 72; 118, 91** | 40 |
| delivery p99 | 153, 132; 149, 163; 209, 189 | **113, 103; 108, 102; 151, 117** | 80 |
| launch p99 | 195, 154; 181, 205; 286, 268 | 202, 193; 200, 209; 211, 210 | |
| a host with two followers, % busy, first two pairs | 48; 49 | **60; 64** | |
| a leader's host | 56; 57 | **66; 68** | |

Two groups on loopback at 300 decisions/s, in seconds 75 to 100:

| measure, ms | before | after |
| --- | --- | --- |
| replica CPU time a commit | 9.8; 10.2; 9.9 | **13.3; 12.7; 11.7** |
| single-group p50 | 13; 16; 14 | **18; 18; 17** |
| multi-group p50 | 22; 25; 23 | 19; 19; 18 |
| read p50 | 18; 22; 19 | 4.1; 3.7; 3.1 |
| launch p50 | 43; 46; 44 | 39; 40; 40 |
| delivery p50 | 35; 40; 37 | 36; 35; 35 |

**The replicas use more CPU time than before, and on one-core hosts that takes back the single-group gain.** In one profile of 3 followers, execution rose from 8 to 15% of the event loop, largely for other groups' votes and verdicts,
and launches from 4 to 8%. The optimizing compiler still took 1.4 to 2.6 ms a commit, against 0.9 to 1.7.

## Not built

- Aligning the flushes of a group's two coordinators. Those groups' leaders stall the most, but it needs a leader that waits for the second batch, and a phase-locked loop between clients with different intervals.
- Executing a block before its prepare certificate. It would save about 0.5 ms, and most leader changes would then rebuild the engine.
- Verifying other groups' proofs only after the own block has commit votes. They arrive together, and take 15% of a leader's process.

## Announced flushes and the request timers

An announcement holds other requests for up to 32 ms, and the next one holds their commit proof as long, while followers allow about 43 ms. In the simulator, one coordinator deposed an honest
leader within 19 s by announcing flushes and sending other batches to the followers. Forwarded batches are now urgent. Raising the followers' limit instead would have let a faulty leader delay every request as much.
A schedule that aims at the proof alone deposed nobody, with caps from 16 to 100 ms.
