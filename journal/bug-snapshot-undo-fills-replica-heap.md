# Pages of snapshots filled every replica's heap

**Found by** a model-run tester: 40 readers each read one hour of a resource after 65,536 of its leases were released. All 7 replicas had 720 of 745 MiB live, and committed nothing.

**Cause.** A page kept every lease that a later commit had touched, and each reader had a page in progress. Nothing counted those bytes.

**Fix.**
- `ResourceUndo` keeps only the first 1,001 leases of its window. Later acquisitions in that range leave only their starts, up to a quarter of `scan_undo_bytes`. The calendar is read in steps, since any number of later leases can precede the page's own.
- Each scan reports its bytes. Above 8 MiB in all, `ScanQueue` runs only the largest, so the sum is at most that and one page.

**Rejected.** Refusing pages above a shared limit: each replica would refuse other readers, and a page needs 3 answers. Repeating the undo for each slice of the window bounds the starts too, but multiplies the reads of blocks, so snapshots would expire sooner.

**Tests.** `ResourceScanTest`: `holdsNoReleasedLeaseOutsideThePagesWindow`, `holdsOnePageOfTheReleasedLeasesInItsWindow`, `expiresAPageWhoseLaterLeasesExceedItsShareOfTheHeap`. `ScanQueueTest.finishesGrowingScansWithinTheLimitAndOneScan`.
