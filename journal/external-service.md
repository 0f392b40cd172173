# Delivering each effect once, cheaply

## Problem

One shard has to follow a group at 50,000 decisions a second (750,000 effects), or 25 quiet groups on one core, and survive a power loss.
At 4 to 6 us a RocksDB write, a write for each effect is 3 to 4.5 cores by itself.

## Design

| option | verdict |
| --- | --- |
| A database row for each lease | Too slow, as above. Not built. |
| Chunks of leases in a database, behind a write-back cache | State could exceed memory, but each new lease dirties a chunk of 2 to 3 kB. Not built. |
| State on the heap, a journal, and a snapshot for every two snapshot sizes of journal | Chosen. The journal is also the record. The cost is memory: 375 MB of live heap after 1.5 million decisions, about 30 bytes a lease. |

Chunks are copied on write, so a snapshot is written in the background.

A sync for each page would be 800 a second at 25 groups. Instead the journal is synced before anything leaves the process: an answer or an
acknowledgement. What a power loss discards was never observable, and is streamed again.

## Measurements

Scripted replicas (`SigningGroup`, `StreamSource`) fed a real shard over TLS, with 15 effects a decision on 4,000 skewed resources a group. Latency is from
a block's commit to its delivery. Each row is one run on pinned CPUs of a busy machine, without its first third.

| load | change | cores | p50 / p99, ms |
| --- | --- | --- | --- |
| 1 group, 50,000/s, 3 CPUs | first version | 1.54 | 10 / 86 |
| | G1 instead of the serial collector | 1.34 | 7 / 125 |
| | final | 1.59 | 12 / 169 |
| 25 groups, 150/s each, 1 CPU | first version, meant to poll every 30 ms | 1.00 | 13 / 455 |
| | meant to poll every 75 ms | 0.99 | 11 / 342 |
| | pacing fixed, 30 ms | 0.53 | 19 / 80 |
| | pacing fixed, 75 ms (final) | 0.34 | 44 / 127 |

The wrong guess: the saturated core looked like the price of 800 pages a second, so the interval was lengthened. Nothing changed, and a median
of 11 ms is impossible with a 75 ms interval. The service's flow control called `setPaused(false)` for every page, which sent the next
poll before the timer was set. The unit test's listener had no flow control; now it has.

30 ms has the better latency on this core, where a message is cheap. The interval grows with the number of groups because on the target machines a
message costs 50 to 100 us, on the shard and on the replica.

G1 used less CPU and had longer pauses (97 ms against 41 ms), so the serial collector stays. Its full collections are the risk with a large
heap: one that was forced took 0.6 s with 146 MB live. None occurred by itself in the 25-group run that was inspected.

## Five minutes down

Two real groups ran the port profile at 300 decisions a second for 380 s, with 60 s of retention. The shard got SIGKILL at 40 s and was started 300 s later. It had delivered
the backlog 6.0 s after its start, of which 2.9 s passed before the first delivery. The exported record was compared with the history: 1,694,198 effects of 113,275
commits, each exactly once, with consecutive versions on every resource. The groups had pruned most of those blocks by the end of the run.

## Leases without objects, and prefetching

A holder string for each decision made every collection long, and applying an effect was a chain of cache misses. A benchmark fed `GroupLedger` the
960,000 winners of 20 s of the port profile at 50,000 decisions/s, on 10,000 resources, in pages of 500, with the journal and snapshots on. The table gives the second half of each
run on a busy machine, with the serial collector and 48 MB of young generation.

| change, each added to the last | worker's CPU time a decision | young pauses in all | forced full collection | live heap | runs |
| --- | --- | --- | --- | --- | --- |
| none | 23 to 27 us | 8.5 to 9.6 s | 1,060 to 1,140 ms | 211 MB | 3 |
| A chunk is one byte array with its holders; a cache of resources by hash; `-Xms1500m` | 22 to 24 us | 2.9 to 4.1 s | 260 to 300 ms | 390 MB | 3 |
| The cache compares words inside the resource, and grows with the table | 18 to 21 us | 3.0 to 4.4 s | 180 to 240 ms | 385 MB | 3 |
| Staged prefetching for 12 branches at a time | 14 to 15 us | 5.4 s (one run, a busier machine) | 240 ms | 388 MB | 3 |

The price is memory: each lease repeats its holder, and chunks are 60% full. The first cache gained nothing, since it compared a separate name array, which was one more miss.
Neither a tenuring threshold of 1 nor 16 MB of young generation reduced the total pause time. At 14 us, one worker needs 0.7 of a core for 50,000 decisions/s, and
collections take another 0.15 to 0.3 of its time, so that rate is at the limit. This benchmark omits the network thread.

The poll interval grew from 3 to 5 ms for each group of a shard, to spare the replicas' packets. That was not measured by itself.
