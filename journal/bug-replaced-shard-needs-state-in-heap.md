# A ledger host could not be replaced once its state exceeded half of its heap

**Found by** a model-run tester, with 260,000 leases and a heap of 128 MiB.

**Cause.** `StateCopier` collected the whole state in maps, and the shard converted it in memory, although a running shard keeps its leases on disk.

**Fix.** The copier writes each page to a `CopyStore`. A shard's store is its own state, which spills to disk, and is written out as a snapshot. An application's is still in the heap.
A shard's calendar cannot hold overlapping leases, which a replay over later pages briefly produces. So a put removes what it overlaps. That is safe: of two overlapping leases, one was acquired after the replay's start, so the replay puts the last one again.

**Measured.** With a heap of 64 MiB, `copy-state` wrote 4.6 million leases (653 MiB) in 274 s on a busy machine, beside 10 commits a second. The shard then started with that heap and caught up in 29 s.

**Tests.** `StateCopyIT.copiesAStateThatExceedsTheHeap`, `CopiedStateTest`.
