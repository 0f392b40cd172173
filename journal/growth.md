# Bounded growth

The first 45-minute run left the state drifting up. The port profile keeps about 4 leases a decision for ever, so that run could not tell live data from garbage.
The `growth` profile releases every lease after a minute. Its live state is constant, about 144,000 leases at 600 decisions/s, so any trend is a leak.

`bin/measure-growth`, with 120 s of retention, on CPUs shared with builds and tests. Each run has 1.6 million decisions, and passed `check`.

| run | state, minutes 15-30 | state, minutes 30-45 | log | resident memory from minute 25 | restarts, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 130-235 MiB | 133-237 MiB | 185-193 MiB | 980-993 MiB | 10, 10, 29, 34 |
| 2 | 97-179 MiB | 97-179 MiB | 177 MiB | 974-981 MiB | 6, 41, 20, 8 |
| 3, with a larger heap | 83-181 MiB | 82-182 MiB | 161 MiB | 910-1,073 MiB | 11, 14, 9, 24 |

The state is a sawtooth with no trend, so the earlier drift was live data. Memory climbs for 25 minutes and then stays flat; in run 3 it climbs for 37, so only 8 minutes show the plateau.
Run 1's restart times looked like growth. They more probably follow the machine's load: run 2's last restart is as fast as its first, and another of its replicas needed 14 s of CPU time
to restart at minute 22 and 10 s at minute 43. Run 2 had 7,786 launches refused (0.5%), and a longest stall of 4 s, on those shared CPUs.
