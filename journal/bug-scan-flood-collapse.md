# Concurrent listings lowered each other's throughput

**How it showed.** On one gateway, 2 concurrent listings completed 14.1 a second, and 24 completed 3.5. After a restart of all replicas, even a snapshot of 2 resources timed out behind earlier ones.

**Cause.** Replicas pace pages. A page that waited over 300 ms went to all 7 replicas instead of 3, and stayed in their queues after its client had the answer or had given up.
A slice that lost its core was also charged that time, which stopped all pages for 20 times as long.

**Fix.** A client keeps 4 pages in flight for each group, and cancels those that it no longer awaits. A slice counts for at most 2 ms. [Snapshot reads](snapshot-reads.md#measurements) has the figures.

**Tests.** `SnapshotScenarioTest.keepsFourPagesInFlightAndAsksThreeFollowersForEach` and `answersNoCancelledPage`, and `ScanQueueTest.continuesAfterAPauseOfTheProcess`.
