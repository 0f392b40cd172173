# A repeated attempt made honest replicas diverge

Found by a model-run tester. A coordinator repeated a released compensation while the group pruned its retention date. Some replicas answered with the stored release and
the others with `DATE_OUT_OF_RETENTION`, so no receipt got 5 signatures, and the group stopped.

**Cause.** Pruning added its range deletions directly to the checkpoint, past the `WriteBuffer`. A row in such a range stayed readable until the store's thread had written
the checkpoint, which happens at another time on each replica. Every reader had to check the pruned date itself. `findRelease` did not, and neither did `isDeclined`,
a replica's `Resolve`, or `AppliedCopies.findApplied` for a copy of rules version 3.

**Fix.** `WriteBuffer.deleteRangeAtCheckpoint` hides the range from the checkpoint's block on. Decisions, releases, copies, the name index, command reports and zone pages all use it.
A check in `findRelease` would have been one line, but would have left the next reader the same trap. Only the outbox is still deleted directly: it has no write buffer, and
`Outbox` throws on a missing row, so an unguarded read is no silent difference.

The results are those that a restarted replica always computed, so the fix needs no rules version.

**Tests.** `LeaseRetentionTest.forgetsAReleaseAndADeclineAtTheCheckpointThatPrunesTheirDate`, `WriteBufferTest.hidesADeletedRangeWhetherOrNotItsCheckpointIsStored`.
Every engine test now also runs a third replica whose latest 16 checkpoints are never stored. The second replica stored them about one block late, which hid most such differences.
