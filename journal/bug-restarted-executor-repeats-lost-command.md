# After a restore and a restart, an executor ran a lost command again

Found by a model-run tester, on real processes.

- **How it showed:** a restore lost a command that had run. The executor ended with `COMMITS_LOST`, a supervisor restarted it, and it ran the planner's retry.
- **Cause:** the only guard, `LostCommandCheck`, was in the process's memory. It also stopped an executor without cause in simulation seed 5048744.
- **Fix:** the group refuses every takeover after a restore until the operator signs a reconciliation, and no command that committed before that starts. `LostCommandCheck` is gone, so no restore under version 5 ends an executor.
- **Cost:** each restore has one more step, and the commands that commit before it become `UNKNOWN`.
- **Limit:** a retry that commits after the confirmation runs. Only the operator can stop it.
- **Tests:** `ConsumerFailoverScenarioTest.runsNoRetryOfALostCommandBeforeTheReconciliation`, `SharedConsumerTest.requiresConfirmationForEachRestore`, `RestoredExecutorTest.holdsTheExecutorUntilAnAcceptanceConfirmsTheReconciliation`.
