# Fewer messages and objects in the coordinator

## Problem

On a one-core machine the coordinator was 95% busy at 600 decisions/s, about half of it in the kernel for each
message, and the serial collector paused it for 50 to 70 ms. A profile of the Java code on a busy machine was
flat: no method of the client had more than 12% (encoding the branches). So the message count had to fall.

## Messages

Counted by `LatencyStudy` (testkit's test sources; simulated 2 ms round trip, 500 decisions/s of the port profile,
3 groups, 2 coordinators, seed 1, no reads). A message is one frame that a coordinator sends or receives. Each
batch also costs it one signature and up to 5 signature checks. Each row adds one change to the last kept row.

| change | messages per decision | batches per decision | p99, one group / several (ms) | kept |
| --- | --- | --- | --- | --- |
| launch linger 15 ms, finalize linger 3 ms | 14.9 | 1.85 | 16.2 / 25.1 | |
| launch linger 0.1 ms for each live decision, at most 50 ms | 9.7 | 1.85 | 16.4 / 25.5 | yes |
| finalize linger 8 ms | 9.4 | 1.69 | 16.1 / 24.8 | yes |
| gap between batches in flight: half of the latency, not a quarter | 9.2 | 1.59 | 17.1 / 27.7 | no |
| the whole latency | 8.7 | 1.34 | 20.7 / 33.2 | no |

A launch frame costs 14 messages whatever it holds, so the linger is the lever, and it hides under the think time.
A fixed 50 ms would hurt a planner that launches, waits for the hints and commits in a loop. The number of live
decisions is the rate times the think time, so a linger proportional to it is long only where it saves much and
costs little. Here it is about 35 ms; a coordinator at 750 decisions/s reaches the cap. The cost is that hints
arrive later by half the linger on average.

On 100 one-core machines a coordinator at 750 decisions/s uses 7 or 8 groups and was still saturated with a fixed
linger of 30 ms, so the cap went from 50 to 80 ms. By arithmetic that is 1,400 launch messages a second instead of
3,700; 0.3% of the profile's think times are under 100 ms, and those decisions wait for their launch. The gap between
batches also grows by twice the lateness of the client's own timer, up to 8 ms: the longer gaps in the table cost
latency when the CPU is free, so they apply only when it is not. The simulator has no CPU cost and cannot measure this.

A read went to all 7 replicas. It now goes to the 5 whose answers last matched, which is 10 messages instead of 14.
The other 2 are asked after 40 ms, and again from the start after a mismatch or a closed connection. Delaying reads
until the next launch frame would save 5 more writes at a cost of 25 ms for each read; it was not built.

## Objects

A thinking decision survives young collections, whose pauses grow with the number of live objects. A branch kept a
protobuf `Candidate`, a wrapper for each byte array, an index array and a hint message for each part: about 22
objects, by counting the fields. It now keeps about 9, and the one or two branches that become candidates are hashed
a second time (under 1 us each). The effect on the pauses is not measured. A caller that keeps its own `Branch`
objects retains more than the client does.
