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
