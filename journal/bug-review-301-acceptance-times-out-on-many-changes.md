# review/301: `accept-restore` timed out while the group applied membership changes

A lead from a model-run review, reproduced on real processes. With 7,000 changes after the backup, the command failed 4 times before it passed. With 3,000 it passed at once.

**Cause.** A group orders 12 changes in each tick of 100 ms. The command gave the whole wait one `--timeout-ms`, which is meant for each request.

**Fix.** The timeout starts again whenever 5 replicas have reached a higher generation. Two liars cannot extend it.

**Test.** `GroupStatusesTest.extendsTheTimeoutOnlyWhileFiveReplicasApplyChanges`.

**Cost.** None.
