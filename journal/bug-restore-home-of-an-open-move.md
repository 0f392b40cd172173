# A repair revived a compensated booking beside an open move

- **Found by** a model-run tester, on real processes.
- **How it showed:** a move was interrupted after its activation, and a third group was restored. A history was ignored, so a rival took the berth. And `group repair` committed a booking that the target had compensated.
- **Cause:** the restore routed by the completed moves alone, but a target decides from its activation on. [An earlier fix](bug-restore-beside-an-open-move.md) had corrected one of five such lookups.
- **Fix:** `RecoverySession.readShardMap` asks the target, and the scan, the repairs and the late outcomes all use it. A history's effects are split under the routing of every move (`ShardMap.listRoutings`), since the branch id decides.
  That includes a cancelled one: the same tester showed that a retry of such a winner got `OTHER_BRANCH_COMMITTED`, so the client and the checker use that list too.
- **Open:** such a part is repaired in the target, which does not serve the zone after the cancellation. Omitting the zone's effects would repair the rest, but lose those for good and call them moved. A repair in two groups is not built.
- **Test:** `OpenMoveRestoreTest.repairsNoPartThatTheTargetHasCompensated` and `findsTheBranchOfACommitInTheTargetsZone`.
