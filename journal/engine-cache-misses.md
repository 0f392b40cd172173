# Cache misses in the engine

## Problem

The engine took about 31 us to speculate on a decision and 26 us to execute it, half of a saturated replica's event
loop. The aim was 7 and 6 us, and 5 us in the background. **It is missed:** see the result below.

## Method

The driver of `engine-state.md`, with blocks every 5 ms of virtual time, the parallel collector and a 1 GB cache. It
reports the thread's CPU time. Every version must give the same counts of commits and of infeasible parts. The 32-core
EPYC VM had a load average of 30 to 70 throughout, and the same code differed by 10% between two sets of CPUs, so
compare only figures of one row.

## What the memory allows

Random reads in C on that VM, in ns:

| working set | dependent | independent | 4 adjacent lines, independent |
| --- | --- | --- | --- |
| 256 KiB | 14 | 2 | 3 |
| 16 MiB | 182 | 19 | 33 |
| 256 MiB | 327 | 23 | 41 |

A decision moves about 20 kB through a 1 MiB L2 cache, so only what the last few dozen decisions used is still there.
With 20 launches repeated in a loop, the final code speculates on one in 3.3 us at best. The rest of its time is
misses, mispredicted branches and the core's other hardware thread.

## What each change gained

Microseconds a decision, before and after, one pair of simultaneous runs each unless noted.

| change | rate | speculate | execute |
| --- | --- | --- | --- |
| A page is one byte array, and a launch's lookups run together on reused objects | 50,000/s | 37.0 to 28.6; a later run had 33.0 | 29.9 to 29.2 |
| Fingers in the directory, short prefetch loops, and 8 requests resolved together (consecutive runs) | 50,000/s | 33.0 to 22.1 | 33.0 to 26.0 |
| The occupancy cache, and a dirty mark in the page's header | 20,000/s | 19.0 to 14.9 | 21.1 to 21.8 |
| Results encoded at the commit, and history appended for a whole block | 20,000/s | 16.6 to 15.9 | 25.6 to 22.8 |

- **The first change was a disappointment.** I had counted cache lines, but the cost is in steps. A loop of 30 instructions
  overlaps only about 7 iterations, so a step in which a few lookups miss costs almost as much as one in which all do. The
  directory's binary search had 11 such steps, and took 10 us.
- **A finger** is the directory index at which the last search in a bucket of time ended. It needs no invalidation, since a
  stale one only causes a binary search.
- **The occupancy cache** exploits that 99% of requested windows are free. In a calendar that is nearly full it would prove
  little, and cost one more miss. Releases and insertions still need the page.
- **A flush no longer replaces a page.** A page that changed during a flush used to move to a copy, which left the old
  array as garbage in the old generation. Now the writer gets the copy, and only if it has not yet encoded the page. This was
  not measured by itself.

The first flat page had a bug: a rounding error let a page that lacked one byte pass as large enough. The driver showed it
as 11 more infeasible parts among 93,698. `CalendarTest` now fails on it.

## Result

For each decision at 50,000/s over 20 s, in three pairs of simultaneous runs on 3 reserved CPUs each:

| | `ed3f540` | `5cac66a` | aim |
| --- | --- | --- | --- |
| speculate, us | 31.3, 30.2, 31.2 | 15.9, 16.4, 16.5 | 7 |
| execute, us | 28.2, 27.2, 26.6 | 21.6, 22.9, 23.3 | 6 |
| checkpoint and RocksDB threads, us | 22.1, 19.4, 19.1 | 20.3, 19.9, 21.8 | 5 |
| bytes of parts | 3,552 | 1,882 | |
| bytes allocated on the event loop | 15,500 | 8,900 | |
| longest block with a checkpoint, ms (a median block: 5 to 7) | 10.5, 11.1, 11.6 | 8.1, 8.9, 8.8 | |

The background did not improve.

## What failed, or was not worth it

| attempt | result |
| --- | --- |
| Four launches in one call | Speculation 19.2 to 17.7 us, but the unchanged execution fell by the same share. No gain. |
| The JVM's default inlining limits | 18.8 to 17.7 and 20.4 to 19.8 us. Within the noise, and it costs more compilation. |
| RocksDB: 8 level-0 files, and a 512 MiB base level | Bytes written 2,190 to 1,855; background 17.7 and 20.9 to 16.7 and 17.3 us. Part of it is compaction that the run ended before, and a page load seeks in every level-0 file. Not adopted. |
| Smaller outbox rows, for history reads | Not built: history was 0.6% of a saturated loop. A read now skips to its result in the row instead of parsing all of it. |

## What remains

Execution has no dominant item: a third is resolving parts and prefetching their pages, and the rest is inserting leases,
protobuf encoding, SHA-256 and the decision index, at 1 to 3 us each. Half of speculation is decoding effects and finding
their resources. In the background, the checkpoint thread takes 6 us, and RocksDB's flushes and compactions 4 us each;
compaction grows with the state. Reaching the aim would need resources in a primitive table without an object for each effect,
and an outbox and a decision index that are plain append-only files.

A rebuild after a rollback or restart took 4.3 s with 9 s of commits at 20,000/s to repeat, so a flush now comes after 64 MiB of
the smaller parts. The path of a participant, which reserves and later finalizes, was not profiled.

## State larger than the cache

One group on 7 cores at 1,000 decisions/s, after preloading 2 million leases, with the larger young generation of
`state-store.md` and the RocksDB variant above. One run each, of 25 s after the warm-up; `check` passed in both.

| `engine_cache_bytes` | p50, ms | p99, ms | p99.9, ms | replica CPU a commit, us |
| --- | --- | --- | --- | --- |
| 4,000,000 | 14.7 | 33.0 | 42.4 | 3,057 |
| 201,326,592 | 13.2 | 35.8 | 52.3 | 2,921 |

The profile books within a horizon whose changed pages stay cached until their flush, so this is a mild test. In the driver,
at 8,000/s with a 24 MiB cache that held 57 MiB for that reason, speculation took 38 us and execution 26 us. The store's
files were in the operating system's cache in all of these runs; a read from the disk would block the event loop.
