# `group repair --confirm` committed a cancelled booking

- **Found by** a model-run tester, on real processes.
- **How it showed:** a restore left a booking's part missing, and its planner compensated it. A second restore lost the compensation. The command asked only whether the operator had replaced the effects, and then held the berth again.
  The same happened if the compensation's call spanned the second restore.
- **Cause:** the option asked the operator for a fact that only the lost blocks had.
- **Fix:** the option is gone. A repair commits only if the group's last restore was the first to name it, since only then no abort of it can be lost. Older ones are `OUTDATED`.
- **Cost:** a part that is still unrepaired at a second restore needs a new decision.
- **Found on the way:** `group repair` looked for a plan only in the restored group, although 2 running groups store it. With the new rule that blocked repairs that were safe, so it now asks every group.
- **Test:** `RepairTest.revivesNoBookingWhoseCompensationNoSourceHas`, `repairsOnlyThePartsThatTheLastRestoreHasLost`.
