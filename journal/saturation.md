# One group at saturation

This entry ends at `f42c82a`. [Launch records](launch-records.md) and [the execution thread](execution-thread.md) continue it.

The target is twice BFT-SMaRt's peak for one group on 14 cores at p99 <= 100 ms, on half its CPU time. **It is missed by a factor of about 3
in rate and 2 in CPU.** On an idle machine, p99 stays under 100 ms up to 13,800 to 15,600 decisions/s in a ramp, and goodput peaks at about 17,400.
A commit costs about 650 us over the 7 replicas, as much as the peer's request. All runs use the port profile with TLS, signatures, fsync and external delivery.

Constant rates on the machine that also ran the peer, with other work on its disk, gave worse tails. With a history recorded, p99 was 176 to 239 ms at 13,000/s
and 117 to 294 ms at 10,000/s, in three runs each, while the peer peaked at 20,200/s. One pair at 9,000/s without a history gave 83 ms, against 710 ms for ed3f540.

## The problem

At ed3f540 and 6,900/s, a follower's event loop took 126 us a decision (`perf`, on a busy machine), and its storage threads 35 more.
The loop's shares were 26% for execution, 23% for speculation, 22% for the provisional store, 8% for TLS and parsing, and 6% for Ed25519.
Nearly all of the first three is cache misses: 7 replicas share one 32 MiB L3 cache and one disk.
[The engine's changes](state-store.md) and [the client's](coordinator-cost.md) have their own entries.

## What each change gains by itself

The loop and worker figures are percentages of a core at 12,000/s, on 5cac66a and an idle machine, from three rotating runs of each variant.

| variant | leader's loop | mean follower's loop | follower's worker | us a commit | p99, ms |
| --- | --- | --- | --- | --- | --- |
| the default | 76; 67; 69 | 68; 59; 62 | 20; 22; 22 | 783; 631; 663 | 172; 51; 73 |
| no worker thread | 78; 76; 83 | 75; 77; 85 | | 583; 588; 677 | 57; 55; 79 |
| all 7 replicas compute hints | 84; 85; 87 | 67; 67; 69 | 21; 21; 21 | 680; 686; 715 | 60; 90; 66 |

The first default run was also the machine's first run, and every thread was slower in it, the collector's too. It refused 0.9% of the decisions.

**One index for each coordinator's provisional parts.** Each segment had its own hash table, so a lookup probed them in turn, and every launch
looked up its own absent branches in all of them: 12% of the loop. Now one table maps a branch to a segment and an offset, and the lookups of
a frame are prefetched together. The store's share of the loop fell from 22% to about 12%, but CPU time a commit was 1,212 us in both runs, on a
machine too busy to show a gain of that size. The price is that expiry now visits each live record, at 40 MiB/s. A fence still visits none.

**Launches run in slices.** A launch is stored on arrival, so that a proposal finds its parts, and runs later in a slice of about 0.2 ms, for each
coordinator in turn. That saves no CPU time. It gives commits priority: in the same pair of runs, commit p50 fell from 71 to 45 ms and launch p50 rose from 59 to 131.
The simulator found that a part now reached the list of hot resources before the engine had checked its names, which crashed the replica.

**A worker thread.** Moving the sockets to a second thread would add two wake-ups to every message, which the sparse regime cannot afford.
So the loop keeps its sockets, and passes only large frames to a worker, which parses, hashes and verifies them. The results fill caches, and the replica
repeats every check, so the simulator needs no worker and a slow worker changes no result. It takes 10 to 20 points off the loops and costs 21, because the loop
then reads objects from another core's cache. A commit costs 13% more CPU time in the median, and the highest rate without the worker was not measured. The first threshold, 4 KiB, missed most client batches and every certificate message,
so a connection above 1 MB/s now has one of 384 bytes. That step was not measured by itself.

**Three followers compute each hint.** A frame of 16 or more launches names three followers, in rotation. The other four replicas only store the parts
and pass the barrier. The client waits for 5 acknowledgements and 3 matching hints, and asks everybody after a mismatch or 300 ms. A choice never waits for hints.
It saves 17 points on the leader and 7 on a follower. The first comparison, two ramps into overload, showed no gain, presumably because the timeout then makes all replicas compute hints.

**Copies.** Parts and digest inputs are no longer copied out of their protobuf strings, and a batch is hashed once. Each was under 1% of the profile.

## What did not help

| attempt | result |
| --- | --- |
| A limit of 80 MiB/s on RocksDB's writes, against the stalls at each flush | At 13,000/s, two pairs: 19,899 and 18,924 refusals with it, 5,813 and 7,669 without. Not kept. |
| No relay of reads at saturation | At 14,000/s, two pairs: the leader's loop at 81 and 71 without the relay, 69 and 70 with it. |
| Default inlining limits and a 2 GiB young generation | One run each at 14,000/s: 606 against 621 us, p99 93 against 87 ms. |
| `engine_cache_bytes` of 1.5 GB | One ramp each: the same highest rate as with the default. |
| `AlwaysPreTouch` | Two runs without it collapsed, but their host was overcommitted. Later runs needed none, so it is not a default. |

A follower still parses a batch again that it already holds, since it holds one only after a client's timeout. A part whose barrier waits still runs twice,
on each replica that computes its hints. Hints are still protobuf objects, which take about 1% of the loop.

## What limits it now

The profile is flat. At 11,000/s a follower's loop spends 38% on execution, 17% on speculation, 14% on the provisional store and 6% in the kernel.
The leader computes no hints, but is as busy, with 11% in the kernel and 9% in native code, mostly signature checks.

The tail comes from the shared disk and the collector. Seven replicas write about 250 MiB/s, and flush their state in the same second. With the data on tmpfs,
as a diagnosis only, p99 at 14,000/s was 55 ms against 87. Young collections pause a replica for 15 to 50 ms every 3 s. Most runs also have one
longer stall between seconds 22 and 33, with much JIT activity and, in one trace, 2.5 GiB of disk writes. Its cause is not established, and the constant-rate figures start after it.
Near the limit any such stall fills the launch queues, and the refusals then last for several seconds. A leader's loss at 10,400/s did the same.

Three groups on 21 cores keep up with 8,000/s, half of one group's rate on 14. Each terminal's zones are spread over all three, so most decisions are launched in
several groups and a third commit in several. Other groups' proofs are verified once each, on the worker if the frame is large. That setting was not profiled.

Twice the peer's rate needs execution and speculation sharded by resource within a replica, and about a third of today's CPU time a decision.

## Earlier measurements, up to d16e408

All runs are on an otherwise idle 32-core EPYC VM, with the port profile, TLS, signatures, fsync and
external delivery on:

```sh
FENCELINE_SERVER_JAVA_OPTIONS=@$PWD/bin/jvm/multicore.options bin/fenceline benchmark --profile port \
  --coordinators 6 --replica-cpus 0-13 --client-cpus 14-31 --set engine_cache_bytes=1000000000 \
  --no-reference --rate 1000 --ramp 4:24:7 --seconds 65 --warmup-seconds 35
```

The serial reference was not computed for them. The ramps use `--ramp 6:66:14 --seconds 72 --no-check`,
with one point every 3 s.

### Where the time goes

The limit is each replica's one event loop. At 7,000/s a follower's loop is 76% busy, which is 110 us
a decision against a budget of 28, and its other threads use about 10% of a core. So of 14 cores, 7 are
nearly idle. `perf` on that thread, before the changes below:

| share | work |
| --- | --- |
| 23% | resolving parts and searching calendars, mostly cache misses in millions of leases |
| 16% | Ed25519: up to 10 checks a round, and one for each client batch |
| 12% | the provisional store, of which 8% is finding and withdrawing records |
| 10% | JVM stubs, presumably SHA-256 and array copies |
| 6% | the kernel and TLS |
| 5% | decoding effects, 3 times for each part |
| 28% | the rest, with nothing above 2.5% |

The budget assumed 7 us to run 67 provisional effects, which is about one cache miss for every two.
Each lease lookup takes several. Agreement is not the limit: apart from signatures, its code is under 1%.

### What was tried

| change | gain by itself |
| --- | --- |
| Look in the segment of the last match first | Store microbenchmark, us a decision: 19.4, 20.5, 19.8 to 16.7, 19.2, 20.5. Within the noise. |
| Hash a part when an attempt names it, not when it is launched | Then to 15.4, 16.0, 14.7. |
| Store each record's hold slots, so that a withdrawal parses nothing | Then to 15.2, 13.6, 14.8. Within the noise. |
| `min_round_interval_us=8000` | At 7,000/s, one run each: 1,013 to 892 us a decision, p50 23 to 30 ms, p99 67 to 63 ms. Only the first run recorded a history, so the CPU gain is uncertain. Not the default, because it adds latency. |
| ZGC instead of the parallel collector | No gain in 3 pairs of overloaded runs. One ZGC run collapsed to 78/s and changed leader. |

`multicore.options` was used in every later run and never measured against the default options. The first
attempt ramped to 8,000/s in 15 s with 12 coordinators and a 256 MiB young generation, and committed only
5,800/s. A slower ramp, 6 coordinators and a pre-touched heap with 512 MiB then gave 7,000/s at a p99 of
73 ms; which of the three mattered is not known. `pipeline_depth` was not varied.

### Against the baseline

Three alternating ramps each, with the same JVM options. The difference includes every commit between the two.

| | `baseline` | 32dd759 |
| --- | --- | --- |
| highest 3 s goodput, decisions/s | 10,073; 9,185; 10,043 | 10,757; 11,299; 11,647 |
| offered rate before the first second with p99 > 100 ms | 3,400 in all three | 7,600; 6,900; 8,700 |
| leader changes, up to 13,400/s offered | 0 | 0 |

### Other settings, one run each on 32dd759

| setting | result |
| --- | --- |
| 7,000/s for 30 s | p50 23 ms, p99 67 ms, p99.9 96 ms; delivery p99 83 ms; 1,013 us; `check` passes on 355,123 decisions |
| 150/s, after 70 s | p50 4.7 ms, p99 10.8 ms; 10.3 ms of CPU a decision, against a target of 5 |
| leader killed at 5,600/s | stall 250 ms; 7,587 reruns; p99 508 ms in that second, 147 in the next, then normal; `check` passes |
| 7 replicas on 7 cores, a ramp | p99 under 100 ms up to 3,800/s, and under 190 ms in most seconds up to 8,400/s; keeps up with 9,500/s |
| 3 groups on 21 cores, a ramp | p99 under 100 ms up to 2,000/s; keeps up with 5,100/s, then collapses to about 2,000/s |

### Repeated on d16e408, one run each

Between the two commits the client stopped repeating Finalize requests without a bound, and got a tighter window under overload.

| setting | result |
| --- | --- |
| 7,000/s for 30 s | p50 27 ms, p99 67 ms; 1,054 us; `check` passes on 355,858 decisions |
| 8,000/s for 30 s, no history | 7,945 commits/s; p50 26 ms, p99 70 ms, p99.9 89 ms; 889 us; no leader change |
| 3 groups on 21 cores, a ramp | p99 about 100 ms up to 3,200/s; keeps up with 5,100/s; dips to 2,800/s when overload begins, then refuses the excess and commits 5,600 to 7,100/s |

Three groups commit less than one, because most decisions then span groups: each costs several ordered requests, and
certificate checks in each group. That run was not profiled, and it used about 18 of the machine's 32 cores on average.
