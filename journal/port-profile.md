# The port profile and the load driver

## The problem

The serial reference must find 5-10% of first choices infeasible, at 150 and at 50,000 decisions/s, for 5 seconds or 45
minutes, on a new cluster or a used one. Forty generators must produce this without talking to each other.

## Options

These were rejected on paper, not built:

- **A fixed calendar.** It fills, so the conflict rate grows with rate times duration.
- **Scripted conflicts** (7% of first choices overlap a lease that the generator knows). The shares are exact, but two decisions in
  flight never collide, so the run would not exercise `BLOCKED`, claims or stale hints.
- **Dense calendars with realistic dates.** Zipf 1.0 gives a zone's busiest berth 18% of its requests: 70 leases a second at the
  design load. No lease length makes that fit real time.

Built: **calendars in virtual time.** A berth's frontier advances with the expected number of requests for it, a closed-form integral
of the rate schedule. Windows fall at random in a horizon ahead of the frontier. Each overlapping pair has exactly one loser,
whatever the think times, so the conflict rate depends on one constant. The horizon grows with the run at first; a full-size one would
start empty and make short runs too easy. With 330,000 calendar seconds per decision, 4.8-6.5% of first choices were infeasible; 240,000 centres the range:

| decisions/s | seconds | terminals / coordinators | infeasible first choices | committed |
| --- | --- | --- | --- | --- |
| 150 | 5 | 1 / 1 | 7.4% | 99.3% |
| 150 | 600 | 2 / 2 | 7.5% | 98.9% |
| 150 | 20 | 60 / 40 | 6.6% | 98.6% |
| 5,000 | 60 | 1 / 8 | 7.1% | 99.0% |
| 30,000 | 20 | 60 / 40 | 7.1% | 99.0% |
| 50,000 | 0.2 | 1 / 4 | 8.9% | 99.0% |
| 50,000 | 20 | 2 / 16 | 7.2% | 99.0% |

The price is that lease times are not plausible dates.

**The total lease count cannot be steady.** With 9 lease effects a decision and 30% of decisions releasing, about 6.5 are acquired
for 2.5 released. Balancing them would need branches of nothing but releases. The horizon's occupancy, which is the working set, is steady; old leases accumulate behind it.

## Costs

One run on a shared 32-core EPYC machine, in microseconds of CPU per decision.

| item | CPU | bytes |
| --- | --- | --- |
| generator | 10 | |
| history, full | 112 | 18,400 |
| history, full, gzip | 183 | 2,700 |
| history, compact | 21 | 4,000 |
| history, compact, gzip | 84 | 1,500 |
| serial reference, generator included | 31-75 | |

So a coordinator at 750 decisions/s spends 1.6% of a core on a plain compact history and writes 1.8 GB in 10 minutes; gzip costs another 4.7% and writes 0.7 GB.
The reference is bound by cache misses (a 6 GB young generation, with no collection at all, did not help), and would need 18 minutes for a ten-minute run at
30,000 decisions/s. Because its shares are stationary, `--reference-seconds` estimates them from a prefix.

## The driver

It runs on the client's event loop, since a hand-off on a one-core machine is a context switch per call. Launches may wait up to 4 ms
(at most 1/64 of the think time) to share a wake-up; choices never wait. The report's `driver_lag_latency_ms` shows when that thread is late.
