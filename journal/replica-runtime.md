# Threads, compilation and collections at half a core

## Problem

With 28 replicas on 14 cores, the compilers of 0.1.0 took 5.3 cores for 80 s, and each replica started a worker and an execution thread.
Two groups on 6 cores refused work from second 24 to second 80 of a ramp to 3,000 decisions/s, and then carried that rate at 1.5 to 1.6 ms a commit.

The figures are from two 8-core EPYC VMs, one about 1.5 times slower, without `check` unless stated. Separate runs of similar variants had medians from 21 to 46 ms,
so they compare only totals of CPU time. **Giving each follower of one cluster other options** was far more exact: two followers with equal options usually agree within 3%.

## Helper threads

A replica now has them only if its host has more cores than replicas. One group at 300/s on 3 cores, one simultaneous pair, with `-XX:ActiveProcessorCount=1` standing for the change:
164 s of CPU time instead of 171 over the run, and 6.06 ms a commit instead of 6.20 at its end, with equal latency. The threads ran mostly during the warm-up, when blocks are large.
The gain is within the noise of one pair. The sync thread stays, since a slow disk must not stop the event loop.

## Compiler options

Two groups at 1,500/s for 130 s, with two followers for each variant on each VM. Seconds of CPU time for each follower, fast VM; slow VM.

| variant | compilers, whole run | other threads, last 30 s |
| --- | --- | --- |
| `compiler.options` | 16.0; 23.5 | 8.5; 9.2 |
| fewer loop optimizations (7 options) | 14.1; 20.8 | 8.6; 9.3 |
| `InlineSmallCode=400` | 12.3; 19.0 | 8.8; 9.3 |
| that, `FreqInlineSize=35` and `MaxInlineLevel=4` | 10.6; 16.7 | 9.5; 10.2 |
| that, and fewer loop optimizations | 9.9; 15.0 | 9.5; 10.1 |

**None is kept.** Less inlining loses its saving again within 3 minutes, and `InlineSmallCode` within 7 to 20. The loop options save 2 s once, for a little-used configuration of the compiler on every replica.
The work is flat: 2,200 compilations, of which no package has a fifth of the code and recompilation 9%.

Single runs at 300/s:

| variant | result |
| --- | --- |
| no uncommon traps | 167 s in the optimizing compiler instead of 149 |
| the JDK's thresholds | 167 s instead of 206, and still compiling at the end; [slower at a low rate](round-costs.md) |
| C1 alone | no warm-up, but the event loops took 4.4 cores, against 2.6 to 2.7 in a later run with both compilers |
| compilers at nice 10 | Fast VM: a median of 123 ms instead of 623 in second 8, and the same at the end. Slow VM: refusals ended 8 s sooner, but the single-group median of seconds 40 to 60 was 76 ms instead of 51. Still not a default. |
| an ahead-of-time cache with the profiles of a leader's 40 s run | 180 s of CPU time instead of 202, and 94 s of compilation instead of 107 |

The cache holds no machine code in JDK 25. It has 62 MB, and needs a training cluster for each build and JDK. A tenth of the warm-up does not pay for that.

## Collections

I had blamed the pauses on copying. Most of their time is page faults: promotion touches new memory until the first full collection.
The same runs, first 14 young collections of two followers:

| heap | VM | first two, ms | from the fourth, ms |
| --- | --- | --- | --- |
| touched on demand | fast | 135 to 419 | 15 to 66, median about 35 |
| `AlwaysPreTouch` (**chosen**) | fast | 41 to 120 | 10 to 28, median 14 |
| touched on demand | slow | 233 to 490 | 24 to 250 |
| `AlwaysPreTouch` | slow | 99 to 190 | 22 to 126 |

A lightly loaded replica is then 820 MiB instead of 420, within [its limit](../docs/memory.md). Its start takes 0 to 3 s more CPU time; on one one-core host it listened after 8.8 s either way.
Ledger shards and gateways share the option, and were not measured by themselves. Without huge pages the later pauses are short too, but the replica took 8% more CPU time (one follower on a busy machine).

## What is left

Percent of the replicas' CPU time, for two groups at 2,000/s, from one profile and the threads' counters:

| work | share |
| --- | --- |
| sends, receives and polls, with TLS | 6 |
| log writes and syncs | 4 |
| filling new log segments, until they are recycled | 2.5 |
| RocksDB flushes | 4 |
| checkpoints | 3 |
| collections | 2.5 |

None was changed. At the design load [the number of blocks](block-pacing.md#a-longer-interval-on-fast-networks) decides the cost, and at a high load execution and signatures do.

## Pre-touching, pacing and the shorter waits together

Against `0e15465`, two groups on 6 cores, in alternating runs that all pass `check` and refuse nothing in their last 15 s, which are measured.
The JVMs are 60 to 80 s into the load and still compile, which the CPU time includes. Latencies are in ms.

| measure | 300/s, slow VM: before | after | 2,000/s, fast VM: before | after |
| --- | --- | --- | --- | --- |
| CPU ms a commit | 15.4; 15.7; 15.5 | 13.6; 11.1; 16.8 | 2.29; 2.42 | 2.01; 1.93; 1.98 |
| single-group p99 | 50; 70; 89 | 64; 33; 118 | 66; 75 | 90; 91; 82 |
| multi-group p99 | 78; 118; 155 | 120; 45; 206 | 94; 105 | 132; 122; 103 |
| launch p50 | 53; 77; 88 | 52; 46; 82 | 85; 87 | 86; 83; 81 |
| read p50 | 25; 36; 41 | 24; 20; 31 | 25; 26 | 23; 23; 22 |
| delivery p50 | 47; 66; 71 | 46; 43; 65 | 52; 55 | 52; 51; 48 |
| leader changes in the whole run | 4; 4; 5 | 0; 0; 0 | 1; 2 | 0; 0; 0 |

A third earlier run at 2,000/s shared its VM with another job, and is void: its p99 was over 700 ms, with no leader change.
**At 2,000/s the commit p99 is about 18 ms worse**, for 16% less CPU time. At 300/s the noise of the warm-up hides the gain that warm JVMs show.
The leader changes of a cold start ended, probably with the long first collections.
