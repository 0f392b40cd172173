# Snapshot reads

## The problem

A planner read resources one at a time. Showing 5,000 took 5,000 calls, and only if it knew their names. A sum over accounts in two groups was wrong under load,
since no two reads were at one instant. A quorum read of a whole page does not help: with one hot resource on it, 5 replicas rarely match, and the page enters the log.

## The timestamp

A page at a fixed timestamp is the same on every honest replica in every block, so 3 matching answers suffice. `models/snapshot_time.pml` (730,141 states) checks how the timestamp is chosen.
Each step has a variant without it that fails:

| step left out | violation |
| --- | --- |
| The barrier before the clock is read | A returned commit whose home has a faster clock is above the timestamp. |
| The timestamp proof | An idle group with a slower clock later commits below the timestamp. |
| The barrier of a page | One group shows a transfer that the other still holds as a reservation. |
| Taking the cursor from the first round | A commit above the timestamp precedes the cursor, and the watch misses it. |

## Rewinding a resource

| option | commit path | a page's work | a snapshot ends |
| --- | --- | --- | --- |
| A 4 MiB buffer of the latest `Applied` results: the first design, not built | one append for each commit | Parse every buffered result above the timestamp, for each page, since nothing indexes it by resource. | after 4 MiB of commits on any resource, and at each rollback or restart |
| The resource's history and the outbox: built | one append when a resource gets its first version | Read only the versions of the page's resources. | when one page's own later commits exceed `scan_undo_bytes` |

The engine already maps each version of a resource to its `Applied` result, for `readHistory`. No effect above the timestamp precedes the cursor's block, so a resource whose last
version is in an earlier block needs no work, and one comparison shows that. The outbox keeps about a second of blocks in memory, which makes it the buffer that the first design
would have added. Older ones cost a read of the whole block, so the limit counts those bytes.

Versions are read forward, and the first effect on a lease start shows what was there before. So the work can pause after any version while blocks execute.

## Other choices

- **A scan is its own frame, not a `Query`.** It cannot be ordered by mistake, and the 4 KiB limit on `read` stays as it is under version 3.
- **A replica that has not reached the timestamp refuses at once,** and does not wait. 3 honest replicas have executed the certified block, so a page fails only after 5 refusals. A token with a forged
  timestamp then gets a quick error and holds no memory. After 2 s, 3 refusals suffice, so that a client still gets the cause while replicas are down.
- **Tokens hold all state,** with a checksum and no signature. Replicas check grants and the timestamp, so a forged token can mislead only its sender, and any gateway can continue a listing.
- **Any restore ends a watch.** A commit of the snapshot can be applied after the cursor's block, so a restore that keeps that block can still lose it.
- **`ResourceListing` walked the whole cache** for each page of a state copy. It now keeps the names that the store lacks, and sorts them when a listing needs them.

## Measurements

All processes shared 3 cores of a virtual machine with a load average of 60 to 130, so times are noisy and include waiting for a core. A listing is 5,000 resources with 2 leases each, through the gateway.

With 2 groups and cached resources, a listing took 117 ms, and a search over 1,000 resources 77 ms. A snapshot of 2 resources took 56 ms, so its three blocks are half of a listing.
Each of the 3 replicas that compute a page spent about 4 µs on a resource.

| problem | change | before | after |
| --- | --- | --- | --- |
| After a restart no resource is cached. Each cost a point read and a new iterator: 91 of 144 native samples were seeks. | `ReadAhead`: one iterator reads up to 64 rows, and fewer while reads are far apart. | 654 ms of replica CPU for a listing, above that of a small snapshot | 180 ms |
| Pages queued at the paced replicas, timed out, and went to all 7. 24 concurrent listings completed 3.5 a second, and 2 completed 14.1. | `ScanWindow`: 4 pages in flight for each group. The first timeout spares the leader, and a client cancels pages that it no longer awaits. | | Not measured alone on a warm cluster. |
| A slice is charged its wall time, so losing the core stopped all pages for 20 times as long. | A slice counts for at most 2 ms. | 15 of 25 listings timed out, on cold replicas beside 100 decisions a second | 0 of 32, in one run |

Commit p99 in one group at 100 decisions a second, in three alternating runs of 16 s, before the last change:

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| no scans | 58.8 ms | 80.4 ms | 65.4 ms |
| 16 concurrent listings | 39.4 ms | 79.6 ms | 84.7 ms |

The means are equal, but the spread is far above the target of 10%, so this does not show that the target is met. It needs a quiet machine. `ScanQueueTest` checks the mechanism: no task waits for more than one slice.

The flood completed only 0.9 listings a second there, since wall time on contended cores uses up the 5% quickly. Charging thread CPU time would raise that, but would not count the reads from the disk that delay votes.

That was tried, with `ThreadMXBean.getCurrentThreadCpuTime` in `ScanQueue.runCharged`. One group and its gateway shared 3 cores, with only the C1 compiler. Four readers listed 5,024 cached resources beside 8 closed-loop writers, in alternating runs of 12 s:

| charged | listings a second | commit p99 |
| --- | --- | --- |
| wall time | 1.42, 2.00, 1.33 | 89, 109, 97 ms |
| thread CPU time | 2.25, 2.17, 1.83 | 86, 100, 109 ms |

Wall time stays. The gain is about a third, so most of the limit is real work, and a flood of uncached pages could block the event loop in uncharged disk reads. That case was not measured.
Subtracting only the thread's time in the run queue would keep those reads charged, but the JDK's thread interface does not report it.
