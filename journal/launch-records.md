# Launch records, and the flat commit path

## Problem

At 9,000 decisions/s a follower spent 161 us on a decision, 98 of them on its event loop. The machine was slower than the one in
[saturation.md](saturation.md), and the profile showed why. It has no usable L3 cache: a dependent read of a 4 MiB working set takes 204 ns, an independent one 12 to 25 ns,
and a sequential write 7 to 18 ns a cache line. Whatever another thread wrote, or this one last read about 100 us ago, is a miss.
A first access to fresh memory cost up to 5 ms a MiB, while the host supplied the pages.

I first suspected the compiler, because its queue was still long after 45 s. After 80 s, 4% of the Java samples were outside
optimized code, most of those in a native call, and execution still took 37 us. The cost is memory latency.

## Method

One group on 14 cores, and 10 s of async-profiler on a follower. Figures are microseconds a committed decision, from **one run each, at different rates**:
9,000/s before and 13,000/s after. A higher rate has larger blocks, which by itself lowers these figures. The changes were made in three steps and were not
timed one at a time from end to end, so each row gives the cost of the functions that it changed.

| change | functions | before | after |
| --- | --- | --- | --- |
| The client sends each effect's resource hash, in records that a replica stores as they are. Launch frames bypass the worker. | parsing and hashing launches | 5.7 | 1.6 |
| The same records, and withdrawn ids in one field | storing and withdrawing | 11.1 | 7.8 |
| An urgent launch gets its own frame, and at most 2 late replicas are excluded from hints. Bursts have up to 192 launches. | speculation | 17.7 | 9.1 |
| `ParsedAttempt` has the fields of a usual commit in one array. `MessageWriter` encodes its results, which are hashed and indexed while they are cached. The decision filter is sparser and prefetched. | execution | 39.2 | 27.5 |
| `RowArrays` instead of a map | sorting and writing buffered rows | 4.1 | 1.9 |
| One RocksDB write batch, reused | writing lease pages, which was mostly page faults | 4.8 | 1.7 |
| | the whole follower | 161 | 109 |

Two further changes have weaker evidence:

- **Allocation prefetching** (`multicore.options`). In one run, three followers had it and three did not: 126% against 134% of a core, and 50 against 56 on the event loop.
- **12 level-0 files before a compaction, and 16 KiB blocks.** Compaction took 9.3 us in a 95 s run before. The 60 s runs after it show none, partly because
  they end before it is due. The steady cost is not measured.

## What it costs

A coordinator now computes the hashes. It can misreport them, which changes only estimates of rival holds, as any launch can. A hot resource is named only from
an effect whose hash the replica has checked. Hand-written encoding is limited to the verdict, the outcome, the applied result and the decision row, and a test compares its bytes with protobuf's.

A slice of speculation is now up to 1 ms instead of 0.2, and a busy client's launch waits up to 80 ms: launch p50 at 13,000/s is 75 ms.

## What did not help

| attempt | result |
| --- | --- |
| Launch records alone | At 14,000/s offered, goodput rose from about 5,500 (at 12,000 offered) to 9,600/s, but execution stayed at about 40 us and the loop stayed the limit. |
| The JVM's default inlining | Execution 38 us, as before, and the compiler used 41 us a decision after 45 s. |
| Frames of 512 KiB | They leave the cache between the copies. With 48 KiB, receiving, decrypting and parsing fell from about 8.3 to 6.4 us. |

Estimated and not built: a primitive resource table (about 1 us, since `prefetchResources` is all that it removes), and a cache from time buckets to pages
(about 2 us, and a boundary in a bucket would send 12% of the lookups to the slow path).
