# Running branches early, against sending them after the choice

## Question

Speculation sends 3 to 6 branches to 7 replicas of each group and keeps them for the think time, and its hints are
about a second old at the choice. Does it pay? With `isSpeculationEnabled` false, the client sends the same launches
only after the choice, waits for 5 acknowledgements (the fence and the read barrier need them) and then makes the
attempt with fresh hints. A variant that sends only the first branch would save bytes but not the round; it was not built.

## Simulated machines

`LatencyStudy SEED 500 default no-speculation` (testkit's test sources): 2 ms round trip, syncs up to 0.7 ms, free
CPU, 3 groups, 500 decisions/s of the port profile plus 500 branches/s on one berth, 16 s. Ranges over seeds 1 to 3,
with `launch_linger_ms` at 50.

| | early | after the choice |
| --- | --- | --- |
| one group, p50 / p99 (ms) | 7.6-7.7 / 16.2-16.6 | 16.6-17.5 / 37.5-38.4 |
| several groups | 15.5-15.6 / 25.2-25.4 | 29.8-30.6 / 45.5-46.2 |
| hot berth | 14.2-14.5 / 34.4-34.8 | 23.1-23.7 / 43.8-44.4 |
| attempts per decision | 1.051-1.052 | 1.002 |
| first-choice share | 84.26, 85.21, 85.01% | 84.27, 85.22, 85.01% |
| coordinator's messages per decision | 7.4-7.5 | 27.6-27.7 |

## Real processes

`fenceline benchmark --groups 2 --profile port [--no-speculation]`, alternating, seeds 1 to 3, replicas on the first
compiler tier only. Both hosts were short of CPU for 14 replicas, so only the differences mean something. Each cell is
p50 / p99 in ms, over about 2,100 (A) or 2,800 (B) decisions.

| host | run | one group, early | after the choice | several groups, early | after the choice |
| --- | --- | --- | --- | --- | --- |
| A: 7 CPUs of a busy machine, 150/s | 1 | 15.9 / 43.7 | 28.2 / 99.5 | 32.2 / 63.8 | 51.1 / 128.7 |
| | 2 | 13.7 / 46.0 | 25.4 / 94.1 | 26.7 / 59.7 | 47.0 / 121.3 |
| | 3 | 18.7 / 56.6 | 31.4 / 107.5 | 37.6 / 102.0 | 57.7 / 140.3 |
| B: an 8-core machine, 200/s | 1 | 15.5 / 47.6 | no report | 31.1 / 82.4 | no report |
| | 2 | 21.9 / 54.5 | 26.0 / 82.8 | 43.8 / 112.1 | 49.2 / 107.7 |
| | 3 | 19.4 / 47.9 | 29.5 / 92.9 | 38.4 / 70.8 | 54.1 / 112.4 |

All runs on A passed `check`; B ran without it. One run on B printed no report, and its error output was not kept; the same command then ran normally on A.
Attempts per decision were 1.004 to 1.012 early and at most 1.001 after the choice. First-choice shares differed by
at most 0.14 points. Replica CPU per commit differed by 5% or less, in both directions; at these rates it is mostly
the cost of blocks, not of decisions.

## Result

Speculation stays on. On real processes it lowers p99 by 34 to 56% for one group and by 27 to 51% for several, apart from one run
with no gain. It does nothing for the first-choice share, because the log judges every branch either way, and it
*adds* attempts, because its hints are older.

Two gains were larger than expected. The saving is not one 2 ms round trip but 9 to 15 ms at the simulated median: an acknowledgement waits
for the read barrier, and with skewed resources most launches meet a reservation or an uncommitted block. And running
early needs far fewer messages, because launches that hide under the think time can share frames.

Its costs are the memory of the provisional store and the reruns after a leader change. Refreshing the hints during
the think time would remove some second attempts, but it repeats the most expensive step, and a fallback in the
attempt removes most of them for less (see `fallback-candidates.md`). It was not built.

## Hints that missed the planner's own commit

The first test against real replicas found this. A replica computed a hint when the launch arrived, and then waited for the barrier. A planner that launched right after
its own cross-group commit was told that the window it had just taken was free. A part that waits for a reservation
now runs again once the reservation is settled.
