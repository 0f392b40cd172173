# The ledger's heap and the gateway's body budget

Admitted in [consumer-api.md](consumer-api.md) and [gateway-memory.md](gateway-memory.md), and reproduced in unit tests.

## The ledger kept every resource in its heap

300,000 resources with one command each retained 87 MB, and millions ended the shard with `OutOfMemoryError` at every start.

**Cause.** A version and a balance outlive the leases, and the ledger checks each delivery against them, so nothing can be dropped.

**Fix.** A shard keeps one resource for each 2 KiB of its heap limit, and evicts the rest by the second-chance algorithm to a
RocksDB database. That database is temporary: a snapshot still holds every resource, in the same format, and a start rebuilds
the database from it. So it needs no sync, no recovery and no place in a copy of the directory.

**Test.** `ResourceTableTest.boundsTheHeapOfIdleResources`, whose table now gets a limit and a directory, and
`GroupLedgerTest.keepsResourcesBeyondTheHeapLimitAcrossSnapshotsAndRestarts`. On real processes, a shard with a heap of 160 MiB took
1,024,000 resources and 3 kills without a violation, and its resident memory peaked at 300 MiB.

**Cost.** Beyond the limit, an effect on a new or evicted resource reads the database and writes another resource to it, and the disk
holds the evicted ones twice.

## Leases filled the heap

Eviction counted resources, so 300,000 leases retained 105 MB. On real processes, 512,000 ended a shard with a heap of 160 MiB.

**Rejected on paper.** Weighing a resource by its leases: a resource moved to disk as one value, so each effect on a busy calendar would read and
write all of it, and one calendar would stay unbounded.

**Fix.** `LeaseCache` limits the chunks in the heap to a quarter of its limit, and moves the rest to the same database, each under its own key.
A calendar keeps only each chunk's end. The snapshot's format is unchanged, and a start evicts while it reads.

**Test.** `ResourceTableTest.boundsTheHeapOfIdleLeases`, `boundsTheHeapOfOneCalendarAcrossASnapshot` and `agreesWithATableInTheHeap`.
The shard with 160 MiB then took 1,024,000 leases, half of them on one resource, 146,432 releases and 3 restarts without a violation. Its resident memory peaked at 287 MiB.

**Cost.** Beyond the limit, an effect on an evicted chunk reads and deletes 2 KiB in the database, which is later written again. The effect on throughput was not measured.
Each chunk on disk still takes 12 to 24 bytes of heap while its resource is there.

## `copy-state` hung with a state beyond its heap

Found by a model-run fixer. With 150,000 leases and heaps of 24 to 48 MiB, `OutOfMemoryError` hit the event loops, and all 7 runs were killed after 20 s.
Catching the error, the first attempt, helped only where it hit the main thread.

**Fix.** The copy estimates the heap of each page that it reads, and fails at half of the heap limit. The command names the group and the option, and exits with 1.

**Test.** `StateCopyIT.reportsAStateThatExceedsTheHeapAndKeepsTheShardsData`.

**Cost.** A state between half of the heap and all of it needs a larger `-Xmx`. The blocks that the copy replays are not counted.

## Sixteen stalled uploads of 4 MiB took the gateway's body budget

Other bodies above 32 KiB then got a retryable 429 until the uploads timed out after 30 s. It took the gateway's token.

**Cause.** The head of a request reserved its declared length.

**Fix.** An upload takes the budget as its bytes arrive. Alone, that only moves the stall to the last byte, so an upload that takes
2 s for the next 32 KiB also loses its share, with a 429, once another body needs it. Cancelling the slowest upload instead would let a
steady stream of new requests keep every large one from finishing. This rule cancels only uploads below 16 KiB/s.

**Test.** `HttpServerTest.servesALargeRequestBesideStalledUploads` and `cancelsOnlyAsManyUploadsThatStallNearTheirEndAsANewBodyNeeds`.
`boundsAllRequestBodiesAndStillServesSmallOnes` required that heads alone fill the budget; it now fills it with bytes.

**Cost.** With the budget full, an upload can get its 429 after `100 Continue`. Unread responses have [their own rule](bug-api-42-slow-reader-loses-response.md).
