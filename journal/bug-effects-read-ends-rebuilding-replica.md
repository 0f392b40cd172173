# A read of a decision's effects ended every rebuilding replica

Found by a model-run tester. A replica started on an empty disk, and a planner read the effects of an old commit before the backfill had reached its block.
The replica exited with "the outbox has no row".

**Cause.** `MissingResults` assumed that a decision with a pruned date has no row. From rules version 4 on, a commit outlives its date. It also ignored that the answer can read the results of the decision's compensation.

**Fix.** The check looks at the rows of the decision and of its compensation, whatever their date. A pruned decision counts as missing while any pruning is not stored, since a rollback could bring its row back.
The log's replay uses the same check, so a replica that has logged such a read waits for the block too.

A restore's inspection can read applied effects too, and was not checked at all. The list of such requests moved from the server to the engine's `HistoryReads`.

**Tests.** `MissingResultsTest`: `lacksACommitThatOutlivesItsPrunedDate`, `lacksTheCommitsThatARestoreInspects`.
