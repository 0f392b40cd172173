# After an abort, `getBranch` did not know a winner of another date

Found by a model-run tester of clients. A retry after midnight aborted, got its own earlier commit, and took it for a rival's.

**Cause.** Only a commit recorded the date of the outcome.

**Fix.** `Decision.abort` records it too. A lookup belongs to no `Decision`, so its winner is identified by committing the
branches again.

**Test.** `ImplicitDateScenarioTest.findsTheWinnerOfAnotherDateAfterAnAbort`.

**Cost.** None.
