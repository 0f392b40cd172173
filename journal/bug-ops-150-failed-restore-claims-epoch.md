# ops/150: a restore that rejected its backup still claimed the restart epoch

Found by a model-run tester of the operator's tools. `restore --restart-group` refused a truncated backup, and the intact original directories then no longer started.

**Cause.** It wrote every `REPLICA.restart-epoch` before it copied and verified the backup.

**Fix.** It writes each file after the verification, and before the copy is moved into the data directory. A host whose copy has failed can repeat the command with the same `--epoch`.

**Test.** `BackupCommandTest.claimsNoRestartEpochForADamagedBackup`.

**Cost.** None.
