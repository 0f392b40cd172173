# Relaying launches and reads through the leader

## Problem

On 100 one-core machines the coordinators saturated, at 750 decisions/s each. A launch frame cost 14 packets and a read 10,
and the launch linger was already 80 ms. I had estimated the costs from totals, and had added zlib because "bytes" looked large.
A direct measurement, with a Python client exchanging messages with 6 hosts, gave the host's whole CPU time for one request and its reply:

| request size | 200 B | 8 kB | 40 kB |
| --- | --- | --- | --- |
| CPU time, us | 235 | 230 | 272 |

So a packet costs about 115 us and a byte 1 ns. zlib took 5.6% of the coordinator's process, and bought nothing. **Removed.**

## Options

| option | verdict |
| --- | --- |
| A longer linger | The think time hides only so much: 0.3% of planners choose within 100 ms, and 2.7% within 200. |
| A follower relays, and aggregates the answers | Saves the coordinator 12 of 14 packets, but the follower sends them instead. Not built. |
| The leader relays, in packets that are sent anyway | The coordinator already exchanges about 100 packets a second with each leader, and the leader 150 with each follower. **Chosen.** |
| Signed answers | 5 signature checks for each frame cost the coordinator as much as 2 packets. |
| A key for each connection, and an HMAC | About 1 us. Nobody else ever needs to verify an answer. **Chosen.** |

`Connection.sendDeferred` appends a frame to the connection's next output, or sends it after 15 ms. The relay therefore
keeps no state for a request and aggregates nothing.

A relay can delay a reply, and two fields of a reply depend on its age. An old epoch would make the client rerun its launches, and
an old clock would make its attempts expire. So a relayed reply can lower neither.

At saturation the leader would send 6 copies of all launches, so frames above 48 KiB go directly, and the leader has a byte budget.

## Gain

50 machines, 10 groups, 2 coordinators at 750/s, one run each. The second run also has the smaller part encoding and no zlib,
and is earlier in its warm-up. The tunnel's TCP segments stand in for packets.

| coordinator's host | direct | relayed |
| --- | --- | --- |
| segments received a second | 8,379; 8,395 | 3,409; 4,407 |
| tunnel processes and kernel workers, % of the core | 29; 28 | 18; 21 |
| stolen time, % | 3; 18 | 2; 4 |
| commit p50 of all decisions, ms | about 52 | about 41 |

The cost is a read's latency, whose p50 is 25 ms with the relay, and about 3 hops of 15 ms at worst for a launch, against a linger that fell from 80 to 25 ms.

## A saturated client must keep the relay

A coordinator on a slow host, about 80% busy, repeatedly stayed at a median of 300 to 500 ms for tens of seconds. Its own lag made relayed launches look late, so it repeated them directly and
suspended the relay. With TCP acknowledgements a direct launch is up to 28 packets, which kept it saturated.

The 50 ms limit for a launch that a choice awaits was also too short without any lag. A launch takes about 100 ms, half of it at the read barrier, and a repeat waits there again.

That limit now adds two commit latencies, and both limits add 32 times the mean lateness of the client's timers. A leader controls only the first term, and the 300 ms limit still bounds it.

The test was a busy loop beside each coordinator for 3 s, with the old and new rules alternating in one warm cluster, without `check`:

| | old | new |
| --- | --- | --- |
| slow host: the worst second's median, ms | 388; 410; 389 | 78; 78; 54 |
| slow host: seconds with a median above 100 ms | 7; 11; 14 | 0; 0; 0 |
| typical host: the worst second's median, ms | 78; 67; 123 | 32; 44; 42 |

Without the busy loop the change gains little: p99 was 53 / 85 ms (single-group / multi-group) before and 49 / 78 after on the typical host, and 76 / 118 against 77 / 121 on the slow one.
