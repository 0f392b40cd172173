# A repair revived a compensated booking beside an open move

- **Found by** a model-run tester, on real processes.
- **How it showed:** a move was interrupted after its activation, and a third group was restored. A history was ignored, so a rival took the berth. And `group repair` committed a booking that the target had compensated.
- **Cause:** the restore routed by the completed moves alone, but a target decides from its activation on. [An earlier fix](bug-restore-beside-an-open-move.md) had corrected one of five such lookups.
- **Fix:** `RecoverySession.readShardMap` asks the target, and the scan, the repairs and the late outcomes all use it. A history's effects are split under the routing of every move, also a cancelled one, since the branch id decides.
- **Test:** `OpenMoveRestoreTest.repairsNoPartThatTheTargetHasCompensated` and `findsTheBranchOfACommitInTheTargetsZone`.
