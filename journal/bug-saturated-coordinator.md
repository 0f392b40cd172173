# A saturated coordinator fell behind without a bound

Found in the run on 500 machines. At 4 times the load, two coordinators' cores were saturated. One fell 20 s behind its schedule and refused almost nothing. No answer was wrong.

**Cause.** There were two, and the first hid the second.

1. That backlog was in the load generator. It shares the client's thread and played 128 events a turn, so the client never saw the calls that were due.
2. The client ran every waiting call in each turn of its loop, but reads at most 4 ms of frames from a replica in a turn. New work therefore starved the replies, which queued in the sockets.
   With planners on other threads, the groups' windows did refuse, but late, with the wrong cause, and after `maxRequestCount` had refused commits of launched decisions.

**Fix.** The generator plays every due event. The client runs 32 calls a turn, after a burst of up to 2,048, so the replies keep up and the backlog collects in `TaskQueue`.
`TaskAdmission` refuses launches and reads once that queue holds a second of work and does not shrink, and then keeps it at 50 ms. A closed loop, a draining burst, a pause and a cold start start no limit.
The gateway refuses before it parses a body.

## Measurements

Four groups on loopback, and the client's thread on a quarter of a core. `bench` offers 2,400 decisions/s for 42 to 45 s, and the figures are for the last 15 s. Each row is one run.

| build | commits/s | admitted commits, p50 / p99 in ms | normal after the load |
| --- | --- | --- | --- |
| 0.3.0, which refused nothing | 1,917 | 11,534 / 13,107 | 9 s behind after 5 s |
| a limit on the rate, from the ticks' lag (after 6 to 16 s of load) | 1,124 | 74 / 754 | 2 s |
| a limit on the rate, from the median latency of a busy thread | 1,382 | 197 / 885 | 2 s |
| **the queue**, before it allowed bursts | 1,576 | 94 / 393 | 2 s |

The 2 s include up to 1.5 s of think time. Both limits on the rate oscillated, since a launch causes its commit a second later, and their admitted commits took 5 to 7 s at the onset, while the replies were starved.
The queue needs no estimate of the rate: a launch is admitted when another call has run. Its onset took 2.4 s.

One later run of `5ff50806`, with the round's other changes, nearly carried that load: 2,256/s, at 311 / 885 ms. Just above its capacity, a client keeps up to a second of backlog before it refuses.
On a whole core at 750/s, that build refused nothing in a cold start, or after a `SIGSTOP` of 2 s.

`PlannerBenchmark`, changed to report the admitted commits, with the planner on other cores:

| planner | build | commits/s | p50 / p99, ms | refused by `maxRequestCount` |
| --- | --- | --- | --- | --- |
| Java, 4,000/s | 0.3.0 | 1,835 | 162 / 633 | 3,682 |
| | the queue, before it allowed bursts | 2,036 | 125 / 321 | 284 |
| HTTP, 2,000/s | 0.3.0 | 634 | 541 / 1,510 | 0 |
| | the queue, refusing after the parser | 111 | 497 / 1,091 | 0 |
| | **refusing before the parser** | 366 | 176 / 428 | 0 |

**Cost.** A refusal takes CPU time on the saturated thread. In `bench` that is the generator, 17% of the loop. With 0.3.0 the HTTP planner ran out of its 4,000 connections and dropped the excess itself, at no cost to the gateway.
The gateway now answers each, so at three times its capacity it commits less.

A later comparison used one group, `PlannerBenchmark` with 4,000 connections, and the gateway's thread beside a spinning process on a busy machine. The runs alternated.

| offered, and the thread's share of a core | build | commits/s | refusals/s | thread's time for each commit, us |
| --- | --- | --- | --- | --- |
| 1,800/s, 19% | 0.3.0 | 850, 849 | 871, 1,106 | 240, 223 |
| | `e78dc038` | 1,087, 933 | 847, 1,007 | 171, 188 |
| 1,600/s, 9% | 0.3.0 | 645, 662 | 27, 0 | 145, 151 |
| | `e78dc038` | 518, 545 | 1,067, 724 | 162, 167 |

The gateway is thus behind only where 0.3.0 answers none of the excess, by 11% in time for each commit. Refusing at the request's head, a table of routes and a cached body were considered:
in 808 samples of the thread, all routing had 9, and the formatting of refusals fewer. The rest of a refusal is its read, decoding and write, which only not answering saves.

**Profile.** 232 samples of the saturated loop: replies 29%, the generator 17%, starting attempts 13%, encoding 11%, flushes 11%. No method has more than 6% (`RecentLeases.hasOverlap`), so no cheap gain was found.

A model-run tester later saw about 2,500 aborts by id hold most of `maxRequestCount` while commits were refused. They now pass the same admission.

**Test.** `SaturatedClientTest`. Its three cases of overload fail without the limit.
