# Pacing blocks, not rounds

## Problem

A leader started a round as soon as the last one ended, with a floor of 2 ms. On one-core hosts that was 260 to 280 rounds a
second, each with a block, so a follower paid for 8 signature checks, a sync and two packets to order about one request. Hosts with two
followers were 72 to 99% busy, and their queues were the latency. A fixed longer interval would have slowed fast hardware.

## Options

With a round of 4 ms, by arithmetic from the unit costs:

| schedule | rounds / blocks a second | follower's share of a core | mean / worst commit at the leader, ms |
| --- | --- | --- | --- |
| no pacing | 250 / 250 | 30% | 10 / 12 |
| a round every 8 ms, each with a block | 125 / 125 | 15% | 16 / 20 |
| a block every 12 ms, and its certificate at once | 167 / 83 | 15% | 14 / 20 |

The third also gives clients, consumers and other groups a third fewer proofs to verify. **Chosen**, with the interval at 3 times the
measured time to a prepare certificate, and at most 16 ms (12 at first; see below). On loopback that is about 3 ms. A token bucket of 2 blocks lets an idle group
commit without a wait, and a full block is followed by the next at once. When a round is longer than the interval, the phases overlap as before.

Not built: a common time grid for the groups of a terminal, so that a `Commit` arrives just before its block. It needs clocks that agree within
a millisecond or two. Also not built: a prepare vote without a sync, which a durable ceiling on the voted sequence would make safe. It would save
about 1.3 of 23 ms, but a replica that restarts in an idle group could then not vote on the next block. It was [built later](vote-ceiling.md), and the interval
is now 1.5 times the time to a commit proof: see [the cost of a round](round-costs.md).

## Gain

50 one-core machines, 10 groups at 150 decisions/s each, one run each, p50 / p99 in ms. The JVMs of the first two rows are 2 to 3 minutes old.

| build | single-group | multi-group |
| --- | --- | --- |
| the relay, no pacing | 31 / 111 | 59 / 180 |
| + pacing, a finalize linger of 20 ms, the cheaper coordinator | 29 / 82; 30 / 94 | 59 / 131; 61 / 147 |
| + syncs on the event loop, a cap of 14 ms, flat calendars, and JVMs 4 to 6 minutes old | 25 / 63; 24 / 61 | 49 / 106; 47 / 98 |

The changes in a row were not separated on these machines.

## The cap

100 machines, seconds 150 to 210, one run each. The first also sent client batches after a sixth of the latency instead of a quarter.

| cap | blocks/s | single-group p50 / p99 of each coordinator | busy: a leader / two followers / a coordinator |
| --- | --- | --- | --- |
| 12 ms | 82 | 25 / 70; 27 / 86; 24 / 86; 25 / 115 | 57% / 67% / 71% |
| 17 ms | 63 | 26 / 74; 31 / 115; 26 / 86; 30 / 90 | 51% / 58% / 65%, over seconds 150 to 420 |

I had expected the shorter waits to lower the p99. They lower the median by 3 ms, and the busier hosts take that back in the tail. The cap is 16 ms.

## A longer interval on fast networks

After MACs and cheaper launches, the replicas' event loops took as much CPU time as before, [whatever the workload](workload-sweep.md). An interval that is proportional
to the commit time turns every saving into more blocks.

An experimental build switched variants every 4 s by the wall clock, so that they share warm JVMs. Cells are medians over the windows, without `check`; latencies are p50 / p99 in ms,
and CPU time excludes compilation. Two groups on 6 cores at 300 decisions/s, five windows each:

| interval | blocks/s | thread switches/s | CPU ms a decision (range) | single-group | multi-group | delivery |
| --- | --- | --- | --- | --- | --- | --- |
| none | 180 | 15,000 | 10.8 (10.5 to 11.5) | 6 / 16 | 12 / 37 | 35 / 78 |
| 150%, at most 16 ms | 151 | 13,400 | 10.3 (10.1 to 10.5) | 7 / 19 | 15 / 37 | 37 / 78 |
| 12 ms | 89 | 8,500 | 7.7 (7.0 to 7.9) | 11 / 20 | 18 / 32 | 43 / 82 |
| 16 ms | 68 | 7,000 | 6.5 (6.0 to 6.8) | 13 / 24 | 23 / 37 | 47 / 90 |

So a block costs each replica about 1 ms and 5 or 6 thread switches, and by extrapolation **3.4 ms a decision do not depend on pacing** at this load. At 3,000/s, no interval, 10 ms and 150% all took 1.5 to 1.7 ms.

Relayed launches and reads waited 0.5 ms for the vote to leave. A timer without a delay also runs after the vote. Six windows each, fast VM; slow VM:

| variant | CPU ms a decision | multi-group p50 | launch p50 | read p50 | delivery p50 |
| --- | --- | --- | --- | --- | --- |
| 150% | 9.8; 11.6 | 11; 15 | 40; 43 | 20; 21 | 35; 43 |
| 300%, at most 16 ms | 7.7; 8.3 | 16; 24 | 46; 49 | 26; 28 | 40; 55 |
| + no delay for relayed requests (**kept**) | 7.7; 8.3 | 16; 23 | 40; 46 | 18; 22 | 41; 52 |
| frames deferred for 4 ms instead of 15 | 8.0; 8.8 | 14; 25 | 35; 42 | 16; 18 | 38; 54 |
| syncs on the event loop up to 5 ms instead of 2 | 7.6; 8.4 | 15; 23 | 37; 43 | 16; 20 | 39; 53 |

Each of the last two rows adds to the third. On 50 one-core hosts at the design load, six windows each, for each coordinator:

| interval | single-group | multi-group | delivery p50 | % busy: one leader; one host with two followers |
| --- | --- | --- | --- | --- |
| 150%, at most 16 ms | 27 / 54; 26 / 70 | 44 / 82; 45 / 96 | 74; 80 | 55; 54 |
| 300%, at most 24 ms | 32 / 53; 35 / 60 | 55 / 86; 57 / 90 | 92; 100 | 40; 42 |
| 16 ms | 29 / 57; 29 / 80 | 48 / 86; 49 / 111 | 80; 86 | 51; 50 |
| 12 ms (**chosen**) | 26 / 58; 26 / 78 | 42 / 86; 43 / 104 | 72; 78 | 58; 54 |
| 8 ms | 24 / 54; 25 / 65 | 39 / 82; 41 / 92 | 70; 76 | 61; 62 |

I had expected a shorter wait to lower the p99 there. **It moves only the median**; the tail has other causes. A second run, with ten windows each, again showed no difference between the first row
and the chosen one, and none for a deferral of 8 ms or the longer inline sync. In that run one group's load shows that its leader had changed before the windows, for an unknown reason.

300% with a cap of 12 ms leaves one-core hosts as they were, and saves up to a quarter of the CPU time on a fast network for 3 to 4 ms of the median. Two changes limit its cost:

- A planner that commits one decision after another would wait for nothing. Pacing therefore ends after 8 blocks during which no other request arrived.
- A consumer of few groups polls every 20 ms instead of 30, to offset the later delivery. That was not measured by itself.
