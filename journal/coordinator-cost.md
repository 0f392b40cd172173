# The coordinator's CPU time, collections and warm-up

## Problem

A one-core coordinator needed its whole core for 750 decisions/s, against a target of 70%, of which the network takes 25 to 30 points.
On one pinned CPU of a 32-core EPYC VM, the event loop took 36% of the core, the optimizing compiler 12% (a minute after the start), the
history thread 7% and the collector 6%, in three pauses of 25 ms a second. The driver's lag at p99 was 35 ms.

The machine was shared and busy, and its memory is slow: a collection costs 100 to 300 ns an object. Unless a row says otherwise, a figure
is **one run**. The variants of a collector or compiler comparison ran at the same time, on separate CPUs; most rows of the first table compare separate runs. "CPU" is a share of one core.

## Each change by itself

| change | before | after |
| --- | --- | --- |
| History as plain JSON instead of gzip | 7.0% | 2.3% |
| History in a binary form, which copies the encoded parts and certificates | 2.3% | 1.3 to 2.1% |
| A young generation of 1.2 GB | 5.7%; 63 pauses of 25 ms in 20 s | 0.3 to 0.6%; one pause in 20 s |
| Fewer survivors: the driver drops its effect objects (`Decision.getBranch`), bookings are arrays, fork detection keeps serialized certificates. Not separated; the first figure is from an overloaded cluster. | pauses of 88 to 144 ms | 51 to 61 ms (serial), 40 to 55 ms (parallel) |
| Less inlining | 17 s of compiling in the first 80 s | 8 s |
| A reused part writer, and routing by the zone's bytes (microbenchmark, same bytes) | 25 us and 17.5 kB a decision | 19 us and 9.1 kB |
| That writer, generating 8 decisions at a time, and at most one wake-up of the driver a millisecond | 34.5% | 35.0%: **no measurable gain** at 750/s |

The binary history is larger than gzip: 2.2 kB a decision against 1.2 kB. A compact history now takes the winner's effects from the
client's encoding, so it no longer shows that the client encoded what the planner asked for. A full history, the simulator and the
encoder's tests still do.

What remains is flat. No Java method has 3% of the process. Signatures take 14%, the kernel 16%, the generator 7% and encoding 8%.
The generator and the encoder run up to 3 times slower than in a loop, because the caches are cold at each wake-up.
A decision allocates about 50 kB, a quarter of it in parsing the replicas' replies.

All changes together, with the relay of launches, against `ed3f540`: one coordinator on one CPU at 750/s and four groups on nine others, seconds 45 to 70 of a cold start, **one pair**.
CPU fell from 64% to 42%, the driver's lag at p99 from 21 to 4 ms, and pauses from 78 of 19 ms to one of 29 ms. The core was full for 15 s after the start instead of 35 s. Commit p99 did not
improve (199 ms, then 232 ms); 28 replicas under C1 shared nine CPUs, so it probably measured them. Two further pairs ran at once in one directory by mistake, and are void.

## The collector

The plan was a small young generation with pauses of 1 to 3 ms. **That failed.** A decision thinks for a second, so with any small young
generation every decision survives, and the copying only moves into more pauses.

| collector | CPU | pauses | driver's lag, p99 |
| --- | --- | --- | --- |
| parallel, 1.2 GB young (**chosen** for a small host) | 39% | 56 ms every 22 s | 2.6 ms |
| serial, 5 MB young, immediate promotion | 44% | 5.5 ms, 10 a second; promotes 11 MB/s, so a full collection is due every 2 minutes | 6.0 ms |
| in another run: parallel, 1.2 GB young | 41% | 71 ms every 22 s | 7.1 ms |
| ZGC, the same sizes | 44% | none | 7.4 ms |

The first two pauses of a process took up to 150 ms, probably because they touch new pages. `-XX:+AlwaysPreTouch` kept them at 50 to 75 ms. It is
not a default, since it costs every short run 1.5 GB. On a 4 GiB host, `-Xmn2g -Xms2400m -XX:+AlwaysPreTouch` should halve the number of pauses.

At saturation the answer differs. With 40,000 decisions/s thinking (measured by accident with every commit refused), the parallel collector
paused for 100 to 500 ms with 1.2 GB and for 84 to 120 ms with 8 GB, and the lag at p99 was 414 and 54 ms. With ZGC it was 1.2 ms, for half a core.
A host with 4 CPUs and 24 GiB therefore gets ZGC.

A first design made `Branch` itself one byte array, which the client would split by copying ranges. It was dropped unmeasured: a part now has a string
table, so splitting would have meant encoding twice.

## Saturation

Six coordinators in one process on 7 CPUs drove a mock group, which signs real receipts, executes nothing and refuses reads. With the history on they
committed 39,600 decisions/s on 6.6 cores, which is 168 us each, and fell behind. The generator took 14%, encoding 12%, commit replies 14%,
launch replies 8%, the history 8% and ZGC 8%. The locks that the coordinators share were not visible. Two heaps of objects took 4 to 5% in cache misses,
and now keep their keys in an array (`TimeQueue`); that gain was not measured by itself.

That run had a pre-touched heap of 10 GB. With the default `-Xms2g`, a run at 30,000/s took 203 us a decision. Its calm seconds had a p99 of 35 to 60 ms, of which the mock
adds up to 17, but the driver twice fell a second behind, so p99 was 1.1 s overall and 0.3% were refused. The stalls came while the heap grew to 5.8 GB, so first touches of
its pages are the likely cause. That is not confirmed.

## Compiler options for one core

Seven replicas of one group ran on seven CPUs, each with other options. Each cell is the event loop's CPU, then the compilers', in percent.
All have the inlining limits of `compiler.options`, and "low" means its thresholds.

| a follower at 300 decisions/s | 0-20 s | 20-40 s | 40-60 s | 140-160 s |
| --- | --- | --- | --- | --- |
| default thresholds | 40, 27 | 34, 17 | 29, 2 | 29, 1 |
| low (**chosen**) | 33, 44 | 30, 8 | 29, 3 | 31, 0 |
| half the inlining again | 42, 22 | 36, 11 | 32, 2 | 33, 1 |
| C1 alone | 37, 2 | 42, 0 | 45, 0 | 48, 0 |
| C1, and C2 only for SHA-256 | 40, 10 | 41, 1 | 43, 0 | 48, 0 |

| a follower at 150 decisions/s | 0-20 s | 20-40 s | 40-60 s | 80-100 s | the loop's wait for the CPU, 0-20 s |
| --- | --- | --- | --- | --- | --- |
| default thresholds | 34, 23 | 27, 12 | 21, 6 | 21, 1 | 17% |
| low | 28, 38 | 23, 9 | 20, 2 | 21, 2 | 21% |
| low, compilers at nice 10 | 30, 37 | 22, 9 | 20, 1 | 21, 1 | 9% |
| low, no uncommon traps | 28, 44 | 22, 9 | 21, 3 | 22, 1 | 23% |
| low, no loop optimizations | 28, 37 | 21, 7 | 21, 2 | 21, 1 | 21% |
| no tiers, `CompileThreshold=1500` | 38, 27 | 23, 5 | 22, 1 | 21, 1 | 39% |

Low thresholds bring the steady state about 20 s closer, for a fifth more compiling in all. Without tiers there is the least compiling, but cold code is
interpreted, and a follower that becomes the leader runs much cold code; that cost was not measured. I had expected SHA-256 to be what C1 lacks most, and it is not.

## A saturated coordinator

On the standard cluster, a one-core coordinator host is 63 to 74% busy at 1,050 decisions/s. For each decision it then sends 0.7 signed batches and 0.4 relayed frames, and receives 0.7 commit replies and 2.1 other
frames. The Java process takes 53 points and the tunnel and kernel workers 21. Within the process, verifying certificates is 27%, encoding 9% and the load generator 7%; the rest is flat.

**Roofline.** Certificates (14 points) and packets (about 20) depend on the blocks a second, not on the load. The other 39 points are 370 us a decision, so the remaining 66 points carry about 1,800/s. The target of 2,000/s
needs fewer blocks or cheaper signature checks; trimming Java code cannot reach it with slack.

Counting the frames by kind showed why it failed near 1,300/s instead: lateness made work. A late client marked more requests as urgent, and its larger launch frames left the relay, at 14 packets each.
It now marks nothing as urgent while its timers are late, lengthens the flush interval, and relays by bytes (56 KiB) instead of by count (24 launches). The three were measured together, at 1,500/s for 40 s, **on two hosts at the same time, once**, without `check`:

| | host busy | urgent batches a second | direct launch frames a second | commit p50 / p99, ms |
| --- | --- | --- | --- | --- |
| before | 89 to 100% | 360 to 620 | 350 to 1,260 | 106 / 798 |
| after | 73 to 87% | 60 to 120 | 0 to 130 | 48 / 260 |

At 1,650/s it was 82 to 85% busy with the new rules, saturated when the old ones were switched on, and did not recover within 5 s periods of the new ones. At 2,000/s it fell up to 10 s behind.

**Failed:** once the load generator is a think time late, every choice waits for its launch, which goes directly. Relaying those too (`ac4291f`, reverted) cut the relayed frames from 400 to 60 a second, presumably because
the leader refused the bursts, and the host stayed saturated at 1,650/s.

With 2 groups on the same machine, and so without the tunnel, one core carried 2,000/s at 82%, with the generator and a profiler: nothing refused, p99 198 ms, one run. A gateway on that core carried 750/s at 65%, with a p99 of
102, 171 and 238 ms beside 40, 62 and 155 for the Java client; the planner shared the replicas' cores. With one group, parsing and checking JSON was 17% of the gateway. Nothing in the gateway was changed.
