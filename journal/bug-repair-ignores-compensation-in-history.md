# `group repair` revived a booking whose compensation was in the same history

- **Found by** a model-run tester, on real processes.
- **How it showed:** a restore lost a booking's part and its whole compensation. The planner's history turned up later with both, and the command committed the lease and the fee again.
- **Cause:** it read only the branches in its files. A continued acceptance also imported its late certificates only after its repairs.
- **Fix:** the acceptance imports first, and `group repair` skips each part whose compensation a file certifies.
- **Wrong guess:** my first version let `group repair` import that compensation. Seed 1084 of the simulator failed: the part was already repaired, so the import left its effects, named no loss, and kept the planner from compensating again.
- **Test:** `RepairTest.repairsNoPartWhoseCompensationALateHistoryHas`.
