# The cost of a launch with several groups

## Problem

With Zipf traffic, a busy group always has reservations on its popular resources, so most launches wait at the barrier. A replica ran the
parts to find those reservations, polled each waiter after each block, and ran the delayed parts again, one at a time, before it voted on the block.
A replica without hints resolved every part too. Longer waits meant more polls and more second runs, so this cost grew with overload.

## Method

```sh
fenceline benchmark --groups 2 --terminals 1 --coordinators 2 --profile port --replica-cpus 0-5 --client-cpus 6-7 \
  --rate 100 --ramp 15:60:15 --seconds 135 --warmup-seconds 95    # and --ramp 15:60:3
```

One 8-core EPYC VM for each rate, with async-profiler on all 14 replicas for 40 s. 1,500/s saturates the 6 cores, and 300/s is the design load.
Cells are microseconds a commit over all replicas, **one run a row**, in the order of the first column. `check` passed in each. The compilers still took 11 to 25% of the
CPU time. Other work landed between the runs: run 4 has a new client and verdicts in bulk, and run 5 no helper threads. So only the attributed costs compare, not totals or latencies.

| run | 1,500/s | running parts | barrier | queues and polls | store and withdraw | replies | sum |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | before | 239 | 130 | 175 | 75 | 18 | 638 |
| 3 | before | 291 | 142 | 216 | 94 | 21 | 764 |
| 2 | events, hashes and one run | 148 | 160 | 96 | 101 | 18 | 523 |
| 4 | the same | 155 | 166 | 84 | 103 | 19 | 529 |
| 5 | + one barrier a frame | 108 | 107 | 43 | 85 | 14 | 357 |
| 7 | the same | 107 | 95 | 42 | 84 | 14 | 342 |
| 8 | the same | 115 | 124 | 45 | 84 | 13 | 379 |
| 6 | + `assigned_hint_launches=2` | 131 | 153 | 55 | 93 | 18 | 450 |

| run | 300/s | running parts | barrier | queues and polls | store and withdraw | replies | sum |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | before | 335 | 7 | 134 | 160 | 87 | 723 |
| 3 | before | 316 | 9 | 115 | 138 | 86 | 664 |
| 2 | events, hashes and one run | 215 | 52 | 130 | 159 | 96 | 652 |
| 4 | the same | 191 | 34 | 113 | 147 | 73 | 558 |
| 5 | + one barrier a frame | 183 | 26 | 117 | 135 | 82 | 544 |
| 7 | the same | 185 | 23 | 111 | 143 | 73 | 534 |
| 8 | the same | 196 | 27 | 130 | 162 | 88 | 602 |
| 6 | + `assigned_hint_launches=2` | 91 | 22 | 101 | 130 | 84 | 428 |

A whole commit took 3,600 to 4,700 us at 1,500/s, and 13,700 to 15,300 us at 300/s. So launches fell from 16% to 10% at saturation, and are 4% at the design load.

## What was tried

**Events, hashes and one run** (`8e06040`). A barrier names one reservation, the newest that it waits for, and the engine reports when that is settled or its timestamp
window ends. The barrier comes from the 16-bit resource hashes that a launch already carried, so the parts run once, after it. A pending answer lost its hints,
which the client showed to no planner before the acknowledgement.

**A wrong guess:** I expected the barrier to vanish once nothing was decoded. It cost more than before. The time is cache misses on the holds, which each
launch followed for itself when it woke, and launches with over 48 matches fell back to decoding.

**One barrier for up to 64 launches of a frame** (`418b0ce`). Their answers already waited for each other. A reserved resource is matched once, with a bit for each launch,
and the launches run together. After 60 ms the free ones leave, so a reservation in doubt still delays only its own resources.

**Comparing names after 300 ms** was meant for rare hash collisions. In overload most launches wait that long, and it took 82 us a commit in such a window of run 5.
The barrier column of runs 5 to 8 includes it. It now starts after 1 s; that version was not profiled.

**Hints from 3 replicas at low rates** halves the runs there, which is under 1% of a commit, with a launch p50 / p99 of 50 / 105 ms against 53 / 103. The default stays at 16 launches:
with two liars, most frames would be assigned to one, and be sent again. Run 6 at 1,500/s was the more overloaded; frames are large there under either setting.

Rejected on paper: waiting for all of a group's reservations is one comparison, but lets one slow home delay every launch.

## Counts and roofline

A decision of the port mix has 4.5 branches and 67 effects. Over all replicas of its groups:

| for each decision | before | now |
| --- | --- | --- |
| effects stored and withdrawn | 470 | 470 |
| effects decoded and bound, with assigned hints | 470, and up to 200 again | 200 |
| effects run, with assigned hints; without | 200 to 400; 470 to 940 | 200; 470 |
| barrier checks of a waiting launch | one a block | one a wake-up and one a tick, shared by its frame |
| signatures, digests of parts that no attempt names, syncs | 0 | 0 |

An estimate of the floor counts independent cache misses at 25 ns ([launch-records.md](launch-records.md)): 3 for each stored effect (two on its hold count, one on the barrier's bucket)
and 5 for each that runs, with 20 ns to decode it. That is 65 us a decision, a fifth of the measured cost at saturation. The rest is spread thinly over dependent misses and
code that is cold or not yet optimized. Longer frames would amortize those, at the price of launch latency.

## The replica's other costs

Execution is 600 us a commit at 1,500/s and has no hot spot: applied results take 109, settling verdicts 85, admission 77 and resolving parts 63.

| change, runs 7 and 8 | at 1,500/s | at 300/s | kept |
| --- | --- | --- | --- |
| Loops in place of streams that run once a block or a read | 40 to 18 | 126 to 38 | yes |
| Timestamps copied into the commit queue's elements | 46 to 52 | 6 to 7 | no: `60f60b9`, reverted by `a0a6bd8` |
| A tree of expiry times in place of a heap of records | 29 to 25 | 49 to 55 | no, likewise |

**The new guards do not explain a slower median.** In run 1, frame scans took 1% of the CPU time, hold indexes up to 1%, and the block budget and lease origins 0.1 to 0.2% each.
With one group at 150/s on 5 CPUs of a busy machine, the median commit in seconds 22 to 35 was 9.3, 7.7 and 5.9 ms for 0.1.0, and 12.4, 12.3 and 16.2 ms with the guards, alternately.
In seconds 40 to 60 of one further pair it was 6.7 and 6.1 ms, on equal CPU time. That points to a longer warm-up: the optimizing compiler was the largest difference between the two profiles.
