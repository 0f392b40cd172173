# Varying the workload

## Problem

All tuning had used the `port` mix. On one-core hosts, 0.1.0 lost a third of the decisions when 82% of the winners spanned groups, and no option could produce that load.

## The options

`port` chooses zones, and two zones may share a group, so its multi-group share depends on the cluster. The span options choose groups instead.
Both samplers stay, because `port` must draw the same random numbers. `PortMixTest` pins a hash of its decisions, taken from the build before the options.
The hash of 0.1.0 itself differs: lease times have since moved into the past.

The revision share ends at 0.5, since each revision consumes one booking. Chains of revisions were not built: one infeasible first choice would fail every later link.

## The sweep

`0a486a0`: 3 groups and 2 terminals at 450 decisions/s, with 21 warm replicas on 6 cores of a slow 8-core VM, and the load and the ledger on 2.
Each row is **one run**, seconds 22 to 36 of a new load generator, without `check`, in this order. Latencies are p50 / p99 in ms. CPU time is the replicas', without compilation.

| options | CPU ms a decision | single-group | multi-group | launch | read | delivery | driver lag, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none; the replicas still compile | 8.9 | 29 / 143 | 60 / 218 | 110 / 312 | 46 / 218 | 88 / 337 | 16 |
| all multi-group | 10.8 | | 75 / 296 | 152 / 415 | 52 / 316 | 165 / 490 | 12 |
| no think time | 10.0 | 32 / 97 | 56 / 120 | 23 / 76 | 6 / 50 | 81 / 166 | 12 |
| 208 resources | 9.9 | 12 / 38 | 24 / 58 | 53 / 99 | 26 / 65 | 51 / 109 | 11 |
| half revisions, without delay | 10.2 | 16 / 65 | 31 / 119 | 62 / 165 | 29 / 91 | 58 / 163 | 13 |
| one terminal at 3 times for 10 s | | 20 / 96 | 39 / 147 | 77 / 231 | 31 / 116 | 69 / 212 | 21 |
| all on 3 groups and 2 terminals | 11.2 | | 100 / 460 | 188 / 607 | 75 / 515 | 213 / 755 | 12 |
| all multi-group, 208 resources, no think time | 11.1 | | 106 / 324 | 61 / 241 | 31 / 131 | 172 / 435 | 75 |
| none multi-group | 9.4 | 10 / 33 | | 35 / 73 | 24 / 55 | 36 / 69 | 10 |
| terminal skew 2 | 10.1 | 15 / 76 | 29 / 110 | 56 / 139 | 23 / 65 | 57 / 142 | 20 |
| think time of 3 to 7 s | 10.1 | 16 / 44 | 31 / 61 | 61 / 140 | 28 / 71 | 57 / 116 | 12 |
| a million resources | 10.6 | 27 / 293 | 60 / 420 | 106 / 417 | 35 / 295 | 79 / 508 | 179 |
| none | 9.8 | 16 / 80 | 31 / 115 | 64 / 165 | 28 / 81 | 58 / 172 | 20 |

Nothing was refused or unknown, and every commit share and first-choice share was within 0.1 points of the serial reference.
The first and last rows show the noise. Wide spans are the worst case. Without think time, the load generator's process also falls behind.

I had expected the CPU time to follow the span. It is nearly constant, which led to [the change in block pacing](block-pacing.md#a-longer-interval-on-fast-networks).

## The load generator's cost

One coordinator at 2,000 decisions/s, with a binary history and a profiler, took 300 us a commit on loopback. From one profile of its process:

| work | share |
| --- | --- |
| generating decisions | 8.0%, of which 2.0% in the Zipf tables |
| encoding and writing the history | 5.4% |
| recording measurements | about 1% |
| the collector | 0.8% |

That is about 45 us a decision, or 9% of a core at 2,000/s, so the client is the limit and the JVM options stayed. Two changes followed, and neither was measured by itself:

- The Zipf tables had grown to 32 KiB to hold a million resources. They are 8 KiB again, and the tail is computed.
- A million precomputed names probably caused the lag of 179 ms, as collections copied them. Rare names are now created on demand.
