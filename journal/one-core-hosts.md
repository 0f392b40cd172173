# One-core hosts

The machines have one virtual EPYC core, 4 GiB and a 2 ms round trip. Their network is tunnelled through two local
processes, whose CPU time counts against the core. An `fdatasync` takes 0.7 to 0.9 ms. Speeds vary between hosts and
over time, and most figures below are **one run**, so trust only large differences.

## 21 machines: 4 groups, one coordinator, 600 decisions/s

| step | result |
| --- | --- |
| First run, default JVM options | 43% committed. On hosts with two replicas, the C2 compiler took as much CPU time as the replicas, a minute after the start. |
| C1 alone | Replicas took 15% each, but the coordinator managed only 250/s: without C2 the JDK has no AES-GCM intrinsic. |
| + BoringSSL | 596/s at p50 70 ms and p99 213 ms. **Kept.** It is no faster than warm JDK TLS, but it is fast from the first second. |
| C2 again at nice 10, less inlining, huge pages, launch linger 40 ms | p50 45 ms and p99 176 ms after 150 s. The four were not separated. |
| Syncing on the event loop (at 200/s) | p50 34 ms against 31 ms. No gain. |
| ZGC on the coordinator | The driver's lag at p99 fell from 71 to 24 ms. Commit p99 did not improve. |

Less inlining and huge pages together, on an 8-core machine at 150/s in three alternating pairs: p99 20.8, 20.0 and
15.7 ms became 12.4, 15.0 and 14.3 ms, and CPU time per decision fell from 19.1, 17.4 and 16.6 ms to 15.6, 17.0 and 14.8 ms. **Kept.**

**The ahead-of-time cache** (`bin/train` at `5119a4e`) supplied 93% of the classes. In three alternating pairs a replica
started in 2.9, 2.9 and 2.2 s against 3.5, 2.9 and 3.0 s, and neither CPU time nor latency nor the handover stall changed. The
cost is in compiling, which the cache does not avoid. **Removed.**

A follower's profile under C1 is flat: 52% compiled Java with nothing above 5%, 27% Ed25519 and 14% the kernel. Even at 50
decisions/s a follower used a fifth of a core, because the cost is per round, and a group runs as many rounds as fit.

## 100 machines: 20 groups, 4 coordinators, 3,000 decisions/s

I expected the replicas to be the limit. Their hosts were 26 to 56% busy on average, and every coordinator's was 100% busy.

| step | coordinator's traffic | result |
| --- | --- | --- |
| First run | not measured | Three coordinators fell 20 to 55 s behind. The event loop got 32% of the core, and the network 55%. |
| + launch linger up to 80 ms, reads to 5 replicas, a slower start | 25 to 40 MB/s out, 1,800 packets/s each way | Still saturated; stopped early. Packets were fewer than I had assumed, and bytes far more. |
| + zlib on launch frames | 9 to 11 MB/s out | Still saturated; stopped early. I had expected the bytes to be the whole cost. Later [removed](relay.md). |
| + bounded repeats of `Finalize`, no nice on the coordinator's compiler, a slower start again | not measured | 3,000/s carried. Two coordinators at p50 61 and 74 ms, and two up to 10 s behind. |

A low compiler priority is a trap on a saturated core: the code stays slow, so the core stays saturated. It is not a default.

A packet costs about 120 us here, and a coordinator that uses 7 to 9 groups needs about 3,700 a second. [The relay](relay.md)
removed half of them, and [block pacing](block-pacing.md) half of the replicas' rounds.

## What is left in the tail

With both, a round of a commit takes about 25 ms: 3 in the client's batch, 3 on the network, 8 until the next block, and 11 for
two voting phases. A phase is a round trip of 2.7 ms, a sync of 1.1 to 1.6 ms, about 0.5 ms of signatures, and run queues.

A single-group p99 is really the time of two rounds. About 5% of such decisions need two: a higher-ranked branch must first be
rejected in another group, or a hint was stale (2%). The client now skips the `Reserve` when the home can reject that branch alone.

`perf` on a leader's host for 45 s found 5.6% of the 20 ms windows with no idle time. By the thread that dominated them:

| windows | cause |
| --- | --- |
| 50 | the event loop, often just after one of the others |
| 19 | the compilers, 4 minutes after the start |
| 17 | time that the hypervisor took |
| 16 | the host's own memory monitor, a kernel thread |
| 16 | RocksDB's flush, about 0.2 s in every 30 |
| 9 | young collections, log segments, checkpoints and a metrics scrape |

A warm follower's process is 42% compiled Java with no method above 1.5%, 29% Ed25519 and 18% the kernel. A coordinator's is 46%, 30% and 15%.
Both run in bursts of a millisecond with cold caches, so the Java code is several times slower than at saturation.

The p99 keeps falling for about 6 minutes. In one run on 100 machines, the four coordinators' multi-group p99 was 111 to 188 ms in seconds 150 to 210,
106 to 119 in seconds 210 to 300, and 86 to 111 in seconds 330 to 420. That run also had three spikes of 2 to 4 s, to between 260 ms and 1 s, at the same
instant on several coordinators. No leader changed, and the cause was not found.

Three changes were made together and not measured alone: relayed launches run after the vote instead of before it, other groups' proofs are verified while the
prepare vote is in flight, and the young generation is 224 MiB instead of 48. Their run on 100 machines had a higher p99 than the run before it on 50, but was 90 s younger.


## Client options, on 2 groups and 9 hosts at 300 decisions/s

C1 alone, seconds 20 to 45, three runs each on different sets of hosts, without `check`. Latency is p50 / p99 in ms.

| variant | single-group | multi-group | attempts | host with two followers |
| --- | --- | --- | --- | --- |
| default | 35 / 142, 32 / 89, 33 / 112 | 68 / 193, 63 / 146, 65 / 165 | 1.005 | 84% busy |
| all-to-all votes | 71 / 197, 52 / 159, 70 / 218 | 142 / 293, 105 / 230, 142 / 342 | 1.005 | 93% |
| speculation off | 104 / 252, 88 / 207, 112 / 262 | 149 / 312, 129 / 262, 162 / 337 | 1.001 | 72% |
| best candidate only | 35 / 113, 29 / 100, 39 / 126 | 68 / 159, 56 / 154, 77 / 196 | 1.019 | 82% |
| all candidates | 100 / 375, 83 / 249, 125 / 556 | 110 / 397, 94 / 259, 151 / 697 | 1.003 | 87% |

The first-choice share was within 0.04 points of the reference in all 15 runs. Speculation cuts the median to a third or a half,
for 12 points of a host's CPU time. All-to-all votes lose even at a 2 ms round trip. The defaults stand.

## The trade-offs again, with the relay and block pacing

The same 2 groups on 9 hosts, with a coordinator at 300 decisions/s and a ledger shard on hosts of their own. Seconds 110 to 160, with both compilers.
Seven variants ran at once on seven sets of hosts, three times, and moved to the next set each time. **All 21 runs pass `check`.** The first five are `f42c82a`.
The last two are `bec12f4`, which has [parallel voting](cross-group-commit.md) but neither the relay nor pacing.

| variant | single-group p50 / p99, ms | multi-group | attempts | busy: a leader's host; one with two followers |
| --- | --- | --- | --- | --- |
| default | 27 / 60, 18 / 41, 30 / 79 | 53 / 104, 36 / 66, 60 / 134 | 1.009 | 37-45%; 65-76% |
| all-to-all votes | 73 / 199, 63 / 147, 54 / 128 | 148 / 296, 128 / 243, 108 / 197 | 1.009 | 32-49%; 92-97% |
| speculation off | 50 / 113, 75 / 162, 61 / 153 | 79 / 143, 113 / 207, 95 / 204 | 1.000 | 46-55%; 67-79% |
| best candidate only | 27 / 71, 21 / 54, 29 / 81 | 53 / 111, 42 / 83, 58 / 114 | 1.033 | 46-55%; 54-74% |
| all candidates | 43 / 271, 58 / 134, 45 / 89 | 49 / 310, 65 / 156, 51 / 93 | 1.002 | 43-56%; 65-81% |
| `bec12f4`, home last | 24 / 74, 22 / 61, 27 / 91 | 47 / 112, 43 / 88, 54 / 131 | 1.009 | 66-73%; 74-76% |
| `bec12f4`, parallel | 22 / 64, 23 / 56, 24 / 56 | 26 / 72, 26 / 66, 27 / 63 | 1.009 | 43-68%; 77-83% |

In each round, the commit and first-choice shares of all variants are within 0.03 points of each other.

- Speculation halves the median, at no visible cost in CPU time. It does not change which branch wins.
- Votes through the leader and the adaptive fallback stand. The best candidate alone is as fast at the median, and needs 3.5 times as many second attempts.
- **At this size the relay and pacing do not lower the latency.** They lower the leader's CPU time by a third. Their gain in latency came at full density, where the hosts had no slack.
- **Parallel voting is the fastest**, by half of the multi-group median, and it is the only variant whose multi-group p99 met 100 ms in all three runs.
