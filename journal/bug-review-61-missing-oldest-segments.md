# Missing oldest journal segments counted as pruned

Found by a model-run fixer of the ledger, by reading. With its oldest segment deleted within the retention, a shard started, and
`external record` showed a `pruned` line for those blocks. Balances and command states were unaffected.

**Cause.** The snapshot lists the segments, but retention deletes some afterwards, and nothing recorded which. The segments' age
is no substitute: a start with a longer retention would then refuse an intact directory.

**Fix.** `sync-marker` names the oldest segment that must exist, and moves on before each deletion. A start without that segment
fails. `external recover` marks the gap as lost unless the old marker attributes it to retention, and so does `copy-state`. The
record then prints `lost` instead of `pruned`, until retention deletes a later segment.

**Test.** `GroupLedgerTest.reportsAMissingOldestSegmentWithinRetention`, `distinguishesLostSegmentsFromPrunedOnesAcrossRecoveries`
and `startsAfterACrashBeforeTheDeletionOfAPrunedSegment`.

**Cost.** `sync-marker` has format 2, and each deletion takes one more sync. An operator who deletes old segments by hand needs
`external recover`. What an earlier release's directory lacks at its first start still counts as pruned, since it has no such
mark.
