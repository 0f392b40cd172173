# restore/1: a compensation reversed half of a transfer

Found by a model-run tester of restores. After a restore, the compensation of a reconstructed transfer reported
`REVERSED` and left balances of -500 and 0.

**Cause.** The outcome listed only the parts that were applied or queued during the survey. A reserved part was applied
after the resumption, and the compensation never asked its group.

**Fix.** The survey takes the whole branch from any reservation that names it. For stored outcomes and all other cases
there is one rule: if the listed parts do not hash to the branch id, `BranchParts` asks every group. A compensation
whose own outcome is incomplete reports `REVERSED` only if all its parts are applied.

**Test.** `LostPartsTest.reversesAPartThatTheOutcomeDoesNotList` and
`RestoreAcceptanceTest.importsACommitWhoseTimestampIsBelowTheBackupsClock`.

**Cost.** For such an outcome, one read in every group. If a part is lost, all groups must answer.
