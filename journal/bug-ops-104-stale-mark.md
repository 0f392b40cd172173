# ops/104: the mark of a discarded commit dropped the decision's next commit

Found by a model-run tester of restores, in the fix of [ops/92](bug-ops-92-second-restore-imports-superseded-effects.md). A retry that a history supplied was reported as missing.

**Cause.** A recorded mark names only the decision.

**Fix.** It covers only the commits at or below the timestamp of the next recorded resumption.

**Test.** `RepeatedRestoreTest.importsTheNextCommitOfADecisionWithARecordedMark`.

**Cost.** None.
