# The fewest machines for 30,000 decisions/s

## Problem

At 150 decisions/s a group, a replica's CPU time goes to blocks and packets, not to decisions. Fewer, busier groups should need far fewer machines.
With each terminal in one group, only decisions across terminals span groups. `cluster init` had no such layout, so it gained `--whole-terminals`.

## Runs

One-core hosts, each with one replica, one run each. Cells list each coordinator's single-group p99 in ms. The machine counts extrapolate to 30,000/s; **no run had the full size**.

| decisions/s a group | replica hosts for 30,000/s | run | p99 | refused |
| --- | --- | --- | --- | --- |
| 3,000 | 70 | 2 groups, `805e7d9`, seconds 150 to 190 | 918; infinite; 721; 885 | 3,704 |
| 2,000 | 105 | the same, seconds 90 to 130 | 229; 164; 147; 131 | none |
| 1,500 | 140 | a second load on those replicas, seconds 90 to 150 | 459; 459; 508; 410 | none |
| 1,000 | 210 | 5 groups, without the handover for stolen time, seconds 120 to 240, with a leader killed at 185 | 117; 84; 156; 70; 173 | none |

Every shard of `check` passed for the last row. The others were not checked to the end.

The third row was worse than the second because one group changed leader every 15 to 25 s. These hosts lose 10 to 25% of their busy time to the hypervisor, so the rule that moved
the leadership off such a host never came to rest. It was removed. In the last row, the only leader change was the injected one, and the three coordinators above 100 ms were those
whose own hosts were 66 to 74% busy, against 42 and 48%.

**No layout met a p99 of 100 ms.** Untried: more coordinators for the last row, 60 groups, and hosts with two cores.
