# A queued command outlived its claim and its report

**Found** by a model-run tester: two filters selected a crane whose commands had waited behind a reservation for longer than the retention, and both executors ran them.

**Cause.** Claims and reports are pruned by commit timestamp, through the hybrid clock at the last pruned block. A queued commit is applied in a later block than its timestamp suggests.
So its rows could go before its block, also after a short wait that spanned the last pruned block.

**Fix.** Each retention mark records how far the oldest reserved or queued commit is behind the clock, and rows are pruned only below that.
Every command of a retained block can now have a row. That deleted the lookup's exception for such commands, and `replaced_cursor`, which had granted their claims without a row.

**Rejected, on paper.** Denying a claim without a row drops the commands of disjoint filters. Keying such rows by cursor needs the cursor in every report and lookup.

**Cost.** Rows stay longer by the wait. Marks from version 4 lack the lag, so a command that has waited across one, and is unclaimed when that mark is pruned, never starts and reads `EXPIRED`. That is a [known issue](../docs/known-issues.md).

**Tests.** `SharedConsumerTest.grantsOneClaimOfACommandThatWasQueuedBeyondTheRetention` and `keepsTheReportOfAQueuedCommandForAsLongAsItsBlock`.
