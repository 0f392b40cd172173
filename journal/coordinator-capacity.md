# The capacity of a cluster of one-core hosts

## Problem

The targets, all at a p99 of 100 ms with nothing refused: 2,000 decisions/s from one coordinator, 4 times the design load from several, and 750/s through a gateway. A threefold burst on one terminal may take 150 ms.
[The relay's feedback loop](relay-stability.md) was the first limit. **Without it the Java client carries these loads, but no latency target is met reliably.**

Unless stated, runs are on the standard cluster with AOT caches. One of its coordinator hosts is slow (74 to 89% busy at 750/s), and the other typical (56 to 62%). Each figure is **one run**.
Build A has `f72aae5`, and alternated between [two signature verifiers](signature-tables.md). Build B also has the commit window (`3e3545c`) and the compiler options of `311be39`. Pairs are single-group / multi-group, in ms.

## The cost of a decision

At 2,000/s the typical host is 74 to 80% busy, or about 390 us a decision. A decision has 0.2 batches, 1 signature verification, 0.09 launch frames, 1.2 relayed replies (0.7 of them for reads), 0.73 packets and about 50 kB of allocation.

| use | % of the core |
| --- | --- |
| event loop, of which the generator is about a tenth and signatures a sixth | 55 |
| tunnel and kernel workers | 15 |
| history | 3 |
| compilers | 3 |
| collector, in pauses of 42 to 69 ms | under 1 |

**Roofline.** A signature (50 us), packets (85 us at 115 each) and encoding (20 us) come to about 155 us. The rest is a flat profile of Java code.

| change | gain by itself |
| --- | --- |
| Check names 8 bytes at a time. Also, `getNameBytes` made protobuf decode the decision's name again for each branch. | In a loop, generating and encoding fell from 10.4 to 8.5 times an unchanged step; the machine's speed varied too much for absolute times. |
| A branch-free loop over `charAt` instead | None; replaced. |
| Recent leases in flat arrays | 6.2% of the process became about 4%. |
| Launches indexed by consecutive ids; the driver launches in groups; a linger that follows the live decisions | Not measured. |
| A pre-touched heap for the load generator | Pauses were 49 to 294 ms without it, and mostly 50 to 115 with it and a larger young generation. |
| Writing the history to `/dev/null` | The slow host still fell behind, so the history's disk writes are not the limit. |
| ZGC for the load generator | The slow host still fell behind. |

## Results

| load | build | p99 | `check` |
| --- | --- | --- | --- |
| 2,000/s from the typical host alone, 35 s | A | 87 / 94 | not run |
| the same, 90 s | B | **197 / 249** | passes |
| a threefold burst, which gives the slow host 1,750/s | A | **229 / 262** | not run |
| the same | B | **4,063 / 4,456** | not finished |
| 6,000/s from 6 coordinators, after steps over 160 s | A | **120 to 416 / 141 to 481** | passes on each shard |
| the same after a ramp of 100 s | A | **108 to 307 / 150 to 370** | not run |

Nothing was refused in these windows. In the last run, one terminal's coordinators refused decisions for about 50 s after the ramp.
At 2,000/s, launch, read and delivery p99 were 335, 97 and 123 ms with A, and 455, 158 and 262 with B. At 6,000/s they were 592 to 1,231, 219 to 457, and 265 to 594.

**I do not know why B is worse.** The builds did not alternate, and the hosts' speed drifts.

At 6,000/s the coordinators are 42 to 72% busy, and the limit is the hosts with two followers: five were at 99 or 100%. On one of them, 160 s after the start, the event loops took 45%, the optimizing compiler 18% and the network 15%.

Each client's flush is urgent, so two clients doubled a group's block rate. Urgency now fades as the commit time nears its cap. With the rules alternating every 7 s, the median second's p99 of the six coordinators went from
172, 172, 311, 344, 131 and 119 ms to 156, 156, 278, 254, 119 and 123.

## Other planners

`PlannerBenchmark` shares the core with the gateway, and takes about 20% of it. Cells are p50 / p99 in ms.

| planner | host, build | result |
| --- | --- | --- |
| HTTP at 750/s, ZGC | typical, A | 48 / **infinite**: 3% failed. A collection took 400 ms of every 3 s. |
| the same with the serial collector and 800 MB of young generation | typical, A | 44 / **240**; none failed |
| the same | slow, A | 271 / **infinite**: 12% failed |
| the same with 1,200 MB (**chosen** for one CPU) | typical, B | 357 / **infinite**: 20% failed, and as many at 400/s before. The hypervisor took 12% of the core. |
| waits for its hints, Java at 750/s | slow, A | 102 / 342 |
| no think time, Java at 150/s; at 750/s | slow, A | 60 / 144; 71 / 134 |
| waits for its hints, HTTP at 150/s: direct launches to 5 groups; relayed | slow | 82 / 194; 79 / 149 |
| no think time, the same | slow | 63 / 160; 45 / 125 |

A failure is a refusal, or a launch that the planner could not send. The gateway's loop takes about 580 us and allocates 155 kB a decision. Detecting duplicate keys in the tree instead of the parser cut parsing from 74 to 60 us and from 57 to 40 kB.
Tokenizing alone takes 38 us, so a second, streaming parser was not built.

## The workload sweep

Build B at the design load, in seconds 40 to 55 of a new load generator on warm replicas, without `check`. The figures are the typical coordinator's, which refused nothing.
**The slow one fell 7 to 17 s behind in every row** after that 20 s ramp, and refused decisions in the last three.

| options | p99 | launch; read; delivery p99 |
| --- | --- | --- |
| 624 resources | 105 / 111 | 292; 120; 139 |
| a million resources | 118 / 132 | 478; 120; 221 |
| all multi-group | 149 | 560; 160; 227 |
| no think time | 196 / 211 | 152; 127; 249 |
| all on 3 groups and 2 terminals | 309 | 533; 218; 362 |

Wide spans are still the worst case, and are not fixed.

## Untried

- A client spends its spare CPU time on batches and urgent reads until its timers are 2.5 ms late, so a burst finds no slack. The flush interval could follow the loop's utilization instead.
- A leader could merge the followers' answers to a frame, and refuse to relay while it is saturated.
- A history could store each block's proof once.
