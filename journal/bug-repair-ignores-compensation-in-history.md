# `group repair` revived a booking whose compensation was in the same history

- **Found by** a model-run tester, on real processes.
- **How it showed:** a restore lost a booking's part and its whole compensation. The planner's history turned up later with both, and the command committed the lease and the fee again.
- **Cause:** it read only the branches in its files. A continued acceptance also imported its late certificates only after its repairs.
- **Fix:** both import first. `group repair` takes only the compensations of the missing parts, and repairs nothing of a decision whose compensation the home refuses.
- **Test:** `RepairTest.repairsNoPartWhoseCompensationALateHistoryHas`.
