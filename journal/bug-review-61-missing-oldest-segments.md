# Missing oldest journal segments count as pruned (open)

Found by a model-run fixer of the ledger, by reading. With its oldest segment deleted within the retention, a shard starts, and
`external record` shows a `pruned` line for those blocks instead of an error.

**Cause.** The snapshot lists the segments, but retention deletes some afterwards, and nothing records which.

**Effect.** Only the stated reason for the gap is wrong. Leases, balances and command states come from the snapshot.
`accept-restore` reports a record that is pruned after the cut as incomplete, and leaves the group suspended.

**Not fixed.** It needs a durable mark before each deletion, which `external recover` must carry over. The segments' age is no
substitute: a start with a longer retention would then refuse an intact directory.

**Test.** `GroupLedgerTest.reportsAMissingOldestSegmentWithinRetention`, expected to fail.
