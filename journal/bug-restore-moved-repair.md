# After a repair, a move and a second restore, a compensation reversed nothing

- **Found by** a model-run tester of [the fix for moved commits](bug-restore-source-applies-twice.md), on real processes.
- **How it showed:** the report called the repair aborted, although the target had its effects. The effects outside the zone were never repaired, and a compensation answered `REVERSED` while the moved ones stayed.
- **Cause:** the copied name of a repair lacked its attempt id, so it looked like a planner's commit, which counts as an abort. And a later plan inherited only the moved zones of the earlier plan, not those that had left with the repair's effects.
- **Fix:** the names of repairs have their attempt ids. A plan adds each zone that has left after a repair that is now lost.
- **Test:** `MovedZoneRestoreTest.repairsOnlyTheRestOfARepairThatAMoveHasCopied`.
