# `group repair --confirm` committed a cancelled booking

- **Found by** a model-run tester, on real processes.
- **How it showed:** a restore left a booking's part missing, and its planner compensated it. A second restore lost the compensation. The command asked only whether the operator had replaced the effects, and then held the berth again.
  The same happened if the compensation's call spanned the second restore.
- **Cause:** the option asked the operator for a fact that only the lost blocks had.
- **Fix:** the option is gone. A repair commits only if the group's last restore was the first to name it, since only then no abort of it can be lost. Older ones are `OUTDATED`.
- **Cost:** a part that is still unrepaired at a second restore needs a new decision.
- **Can that part be repaired safely?** Not from the sources: a backup from the resumption and an empty record are the same with and without the lost compensation, as the two tests of `RepairTest` show. Three ways around that fail, on paper:
  A complete record lacks the last acknowledgement interval, and so can lack an answered abort. Holding each abort's reply until a shard has acknowledged it would close that gap, but a compensation would wait up to 4 s, and for good while the shard is down, which adds an assumption to its progress, and a cluster without a shard gains nothing.
  A running home keeps the compensation, but not the operator's abort before a replacement. Final backups of 3 survivors prove nothing beside 2 liars.
- **Found on the way:** `group repair` looked for a plan only in the restored group, although 2 running groups store it. With the new rule that blocked repairs that were safe, so it now asks every group.
- **Test:** `RepairTest.revivesNoBookingWhoseCompensationNoSourceHas`, `repairsOnlyThePartsThatTheLastRestoreHasLost`.
