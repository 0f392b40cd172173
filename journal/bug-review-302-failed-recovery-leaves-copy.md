# review/302: a failed `external recover` left its copy on the disk

A model-run fixer followed a lead on real processes: a shard's write failed at a file size limit, and `external recover` then failed at one too. It left `group-G.new-TIME`, so each try
on a full disk would take more space. The journal was unchanged. Without the limit, the recovery delivered each of 20 commands once.

**Cause.** Only a refused recovery deleted its copy.

**Fix.** `recover` and `copy-state` delete it after any I/O error.

**Test.** `GroupAssignmentsTest.leavesNoCopyAfterAFailedRecovery`.

**Cost.** None.

## Leads that showed no bug

| lead | result |
| --- | --- |
| `recover` and `copy-state` with an outdated cluster file | Both fetch the changes first. On real processes they refused a group that the shard had lost, and continued without a repeat after its return. If they reach no current copy, they record an older generation, which the shard's start or its next change refuses. |
| `RestoreIT` waits for the shard to reach the consumer's position | A position does not show whether its blocks had effects, so `COMMITS_LOST` beyond the record is right. The test now resumes from the subscription's final position unless that has passed the shard. |
| `OlderPinsIT` expects `UNDECIDED` | Without the saved receipts, a lost block and a dropped one give the verifier the same input, so `INVALID` would be wrong for one. The test requires that exact verdict, its cause and exit code 1, and `VALID` or `INVALID` once the evidence is there. |
