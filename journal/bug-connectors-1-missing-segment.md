# A shard started without a journal segment

Found by a model-run tester of the connectors. With a segment before the snapshot deleted, the shard started, and its record
silently lacked 147 of 520 deliveries.

**Cause.** Only the segments after the snapshot were checked to be consecutive.

**Fix.** The snapshot lists the segments, and a gap in them stops the start. A request for the record fails at any segment that
ends before the next begins. `external recover` drops the segments before a gap, which then count as pruned. Missing oldest
segments still look pruned, and the record says so.

**Test.** `GroupLedgerTest.reportsAMissingSegmentBeforeTheSnapshot`.

**Cost.** Snapshots have format 3. Format 2 is still read, and has only the check at a request.
