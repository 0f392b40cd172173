# The cost of a decision in a replica

This entry continues [replica CPU time](replica-cpu.md). The roofline is 28 us for each decision and replica, and the local terminal should carry 9,000/s on 1.4 ms a commit.
**Both are missed.** The changes below take about a fifth off a block's execution, which is itself under a third of a replica's CPU time.

## Method

A throwaway copy of `Engine` recorded one replica's blocks and launches in a real cluster. A driver replayed them on RocksDB, 12 to 24 times in one JVM,
compared every receipt with the recorded one, and reported the thread's CPU time and allocation in the second half. Both recordings are of overloaded clusters:

| recording | blocks | requests | commits with this home | results |
| --- | --- | --- | --- | --- |
| 2 groups | 1,246 | 24,015 | 11,731 | 56,305, in 20.0 MB |
| 4 groups, with many Resolve requests | 404 | 20,365 | 1,809 | 27,352, in 6.0 MB |

The same code took 54 to 72 us on different cores in one minute. So small changes are compared by their samples in a profile, relative to those of unchanged code in the same run.

## The lookup of a new decision

[Rows by name](retention-by-lease.md) had lost the Bloom filter of the dated rows. A miss in RocksDB probes a partitioned filter in each of up to 12 tables of level 0,
and a cache of 64 rows made a multi-group commit repeat it. In two overloaded groups, `RocksDB.get` was 5.8% of the replicas' CPU time.

| option | result |
| --- | --- |
| One `multiGetAsList` for each block | Not built. RocksDB's JNI returns null for a key whose read fails, so a damaged table would look like a new decision. It also gains nothing at the design load's 1.5 commits a block. |
| A filter in the store, which would survive rollbacks | Not built. Every path that writes rows would have to update it, and one omission could commit a decision twice. |
| A filter that exists only if the store was empty at the start | Not built. It would help benchmarks and no restarted replica. |
| **A filter in the engine, filled by a gradual scan** | It answers for the key range that the scan has passed. The scan reads 4 rows for each lookup beyond that range, so a restart is no slower. |

Its last level has 32 MiB. By calculation, that rules out about 70% of new names with a week's 90 million decisions; no state of that size was measured.
Deleted names stay in it, so it starts again after 134 million. `DecisionRowCache` keeps 1,024 rows and serializes each once, at its eviction or the next checkpoint.

Together, and with a few allocations removed, execution fell from 47.0 to 39.1 us and from 29.8 to 24.8 kB for each commit of the first recording, in one simultaneous pair.
The filter and the cache were not timed separately. On the local terminal, `RocksDB.get` is now 0.6 to 1.1%.

## Cross-group commits

Samples in execution, for 100 samples of unchanged code. Each cell has one run before the change, and two after it.

| change | 2 groups | 4 groups |
| --- | --- | --- |
| A Merkle path that joins the previous one is compared, not hashed | 16.4 to 11.4, 10.8 | 51.9 to 31.1, 32.9 |
| The heap of expiring records keeps its keys in an array | 12.4 to 8.5, 9.8 | 24.2 to 19.3, 19.7 |
| The same for queued commits | 14.9 to 13.6, 13.4 | 14.0 to 11.3, 12.4 |
| The check of new names reads no queue if the resource has a version | 4.0 to 0.9, 0.6 | 3.3 to 1.0, 0.8 |
| Keys without a `ByteBuffer`, and no decline key for a date without rows | 5.6 to 5.2, 4.6 | 19.3 to 15.9, 17.2 |
| Not kept: a rare query scans up to 256 holds instead of indexing them | 19.5 to 16.1, 19.5 | 19.0 to 16.7, 17.9 |
| all of execution | 375 to 352, 358 | 586 to 532, 552 |

The total CPU time of the replay did not resolve this gain.

## What is not worth changing

| suspect | measurement |
| --- | --- |
| The result `voted_attempts` | 2.3% and 1.4% of the bytes of results. It is not visible in a profile. |
| The frame-limit scan | 0.6% of the local terminal's CPU time |
| The JVM's default inlining limits | Execution took 40.6 us against 39.1, in one pair. |

## The local terminal

At `3d1821df`, with the first change only, on an idle 32-core EPYC VM with AOT caches, direct confirmations and a process for each replica.
Three coordinators ramped to the offered rate in 55 or 80 s. The last 17 s were measured, with half of the replicas profiled and no `check`. Each row is one run.

| offered | commits/s | replica ms a commit | % of CPU time: event loops | optimizing compiler | checkpoints and flushes | compaction |
| --- | --- | --- | --- | --- | --- | --- |
| 6,400/s | 4,222 | 3.3 | 60 | 25 | 7.0 | under 1.1 |
| 8,000/s | 4,754 | 2.6 | 58 | 8.5 | 6.1 | 21.6 |
| 9,600/s | 5,078 | 2.6 | 70 | 12 | 9.5 | 2.2 |

All three refused decisions. The second committed 6,200 to 7,100/s in the sampled seconds 80 to 100, and then fell to 2,600/s while compactions ran.
In the third, execution took 29%: applying other groups' votes 8.1, results 4.2, casting votes 3.6 and single-group commits 3.2.
Signature checks took 9.6%, launches 6.6%, sockets 6.3% and parsing 4.9%. No class of the engine has more than 2.1%.

## What remains

[A later entry](execution-limits.md) has the figures of these designs.

| design | why it was not built |
| --- | --- |
| Apply a queued commit's resources together | A reservation on one resource would then delay reads and delivery of the commit's other resources, and through their queues those of the whole group. |
| Later results of a commit omit its part | Each `Applied` result of a queued commit repeats its part. In the first recording, `Applied` results are 76% of the bytes of results. It changes the format for every consumer, proof and restore. |
| Reservations, holds and queues in arrays | A reserved effect is about 6 objects, which a later block reads after they have left the cache. Those classes take about 7% of the local terminal, so that is the bound. |
