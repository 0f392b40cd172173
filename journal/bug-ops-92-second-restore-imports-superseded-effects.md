# ops/92: a second restore applied effects that were declared missing, and those of an aborted decision

Found by a model-run tester of restores. After a second restore from the same backup, with every history, balances of 150, 100 and 0 became
100, 200 and 7, a command ran twice, and two resources showed commits out of order.

**Cause.** The survey took the effects of every certificate from a lost block, although an earlier acceptance had resumed the group without them.

**Fix.**

- Only the outcome that a decision keeps has a part to import. Between two, the later one wins: by epoch and sequence, or a winner that another group has applied.
- `SupersededParts` holds what an earlier acceptance declared missing. It has two sources, since either can be absent: the marks, which are now results in the stream
  and so in the external service's record, and the earlier reports. Taking every older part for missing was rejected, since it loses the effects that the first import had committed.
- A supplied part that a recorded commit has passed on a resource is missing. The command checks that, because a replica without its history could not.
- A backup's reservation can be one that the lost blocks had released, while a late certificate makes its attempt the winner. The group applies it neither after a mark nor below a reinstated commit on its resources.
- A participant that has released such a winner is reported and marked, even if it was never restored.

The extended random test found the last two, and the order within one epoch. The engine's changes need rules version 3.

**Test.** `RepeatedRestoreTest`, `RestoreTest.commitsNoPartOfADecisionWithAnotherOutcome`, and `RandomRestoreTest.appliesNoSupersededEffectFromLateFiles`, in which 41 of 120
seeds failed before. Every random restore now checks the commit order, each applied part against its home's outcome, and that a missing part stays missing.

**Cost.** A field in a mark's result and in the restore's row, and a field and a line in the report. An acceptance reads the earlier reports, and inspects every running group for the outcomes that the record lacks.

**Left open, and fixed in [review/350](bug-review-350-absent-acceptance-report.md).** If neither the record nor a report has an earlier acceptance's marks, nothing knows what it declared missing, and a later file can still supply it:
`RepeatedRestoreTest.keepsAPartMissingWithoutTheRecordOrTheReport`. Copying the marks to the other groups would not help a cluster with one group.
