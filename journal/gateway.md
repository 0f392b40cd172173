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

## 1,500 decisions/s on one core

The target is a p99 of 100 ms. `PlannerBenchmark` (`THINK:1500:50`) drove a gateway on one CPU, without an AOT cache or a populated heap. The planner, one group and the ledger had
four other CPUs. Other work used all five, so latencies are noisy. A failure is a refusal, or a launch that the planner could not send; the planner does not record which.

The event loop was only 60% busy. **Young collections set the tail**: each copies 20 MB and takes 50 to 200 ms, and a decision allocated 207 KiB, so one came every 3.5 s.

| change | gain by itself, one run each |
| --- | --- |
| To recognize a repeated launch, the registry decoded it, built a JSON tree, formatted that and hashed the text. It now hashes the encoded parts. | That was 13% of the process. Allocation fell from 207 to 135 KiB. |
| A parsed object keeps up to 6 fields in one array (`FieldMap`), and a document's repeated strings are shared. | The launch's tree fell from 28 to 18% of the allocation, which itself fell. |
| A read takes at least 16 KiB. Netty's adaptive size was too small for a launch, so the body's array grew in steps. | The body fell from 11 to 7% of the allocation. |
| Two fewer objects for each logged decision, one wait for a launch's results instead of two, and loops instead of streams | Not measured separately. |

All changes against `5ca9a11b`, in three alternating pairs of about 37,500 measured decisions:

| | before | after |
| --- | --- | --- |
| event loop, us a decision | 415, 399, 428 | 377, 374, 348 |
| process, us a decision | 476, 469, 548 | 415, 416, 400 |
| allocation a decision; interval of the collections | 207 KiB; 3.5 s | 109 KiB; 6.5 s |
| failures | 544, 307, 455 | 0, 65, 76 |
| p99, ms | infinite, 211, infinite | 98, 106, 100 |

**The target is not met reliably**, and these runs have neither a tunnel nor a planner on the gateway's core. At 1,200/s, two pairs had no failure, and a p99 of 130 and 106 ms before, and 62 and 136 ms after.

I had expected names, certificates and metrics to be large. Each was under 3% of the CPU time. With the old digest, the socket calls of HTTP took 12%, parsing 9%, converting the tree to effects 4% and encoding them 4%.

**Failed:** passing the sharing parser to `readTree(JsonParser)` changed an error message for trailing bytes, which `CompactTreeTest` found. The mapper's factory now creates that parser.

**Untried.** A pause is as long as before. By a class histogram, `BranchLog` holds about 100,000 of the surviving objects, and live launches about 160,000. A preallocated ring buffer would remove the former.
A parser that reads effects straight from the bytes could save up to 13% of the CPU time, but would repeat `EffectJson` and need a fallback for its errors.
