# An executor continued after a restore had lost its command

Found by a model-run tester, on real processes.

- **How it showed:** an executor ran a command while the shard was stopped, and the group was restored. `accept-restore` said that the consumer would stop if it held more than was imported.
  It did not, and ran the command again when the planner retried the undecided decision.
- **Cause:** it subscribes anew at the group's finished cursor, and never compared its old position with the import.
- **Fix:** each instance, also a standby, remembers its last block with a command. After a restore it first subscribes at that block, so the check of every other consumer applies, and ends with `COMMITS_LOST` if that fails. It takes no epoch meanwhile.
- **Rejected, by reasoning:** the last delivered block instead. A record often lacks the last claims or reports, and that would end executors although no command is lost.
- **Limit:** a new process knows nothing, so a supervisor's restart resumes the commands.
- **Test:** `ConsumerFailoverScenarioTest.stopsAfterARestoreOnlyIfItHasLostACommand`. The simulator restarts an executor after this error, in runs with restores.
