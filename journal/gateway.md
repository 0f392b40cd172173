# What the gateway adds to a commit

## Problem

The gateway should add under 2 ms at p99 at 750 decisions/s, beside a coordinator that may have one core.

## Design

The HTTP server is Netty's codec on the client's own event loop, so a request is parsed, submitted and answered
on one thread. A servlet container would add a thread pool and two hand-offs per request; it was not built. Each
stream of effects has its own node and thread, so replaying history does not run on the commit path.

## Measurements

`GatewayBenchmark` sends the same open-loop load alternately through the Java client and through HTTP: 750
decisions/s of 4 branches with 15 effects, 10 s a run, after 60 s of warm-up. One group, the ledger, the gateway and
the load generator shared 7 cores of a busy 32-core EPYC VM, so the tail is noisy. Commit latency in ms:

| variant | client p50 | gateway p50 | client p99 | gateway p99 |
| --- | --- | --- | --- | --- |
| Serial collector; caller on `java.net.http` | 14.5, 14.3, 14.4, 15.0 | 16.7, 19.3, 21.0, 18.1 | 36, 31, 34, 34 | 49, 40, 63, 44 |
| ZGC; caller on `HttpURLConnection` | 11.4, 11.7, 11.7, 11.1 | 13.5, 15.0, 12.9, 12.4 | 32, 32, 31, 22 | 44, 41, 32, 23 |

With the replicas' JVM options the gateway had a young collection of 10 to 20 ms every 0.42 s, which is over 3% of
the time and therefore inside p99. The gateway now uses ZGC. The two changes in the second row were not measured
separately.

On an otherwise idle 8-core machine, ten alternating pairs of 15 s: the gateway added 0.4 to 2.8 ms at p50. At p99 it added 63.7, 8.0 and 9.0 ms in the
first three pairs, while it was still warming up, and then -11.5, 1.6, -1.6, -1.1, 1.2, 3.3 and 3.5 ms. The median of those seven meets the target, and two of them do not.

On one core, ZGC later proved worse than the serial collector, and `PlannerBenchmark` replaced this benchmark: see [coordinator-capacity.md](coordinator-capacity.md#other-planners).
