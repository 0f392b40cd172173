# A shard that started from `copy-state` after a restore ran a command again

Found by a model-run tester of the APIs. The shard's disk and its groups were lost. A backup from under load held a reservation
whose command had run since. It was applied after `external copy-state`, and the command ran a second time.

**Cause.** A copy covered only the blocks up to its position. A recovery covers every command from before the group's resumption,
but the copy's position is after the restore, so the shard saw none.

**Fix.** `StateCopy` has the group's `restartEpoch`. If it is not 0, the shard skips the commands with at most the copy's
`maxCommitTimestamp`, which is not below the time of the resumption. Their state was `UNKNOWN` already, and the record now lists
them as skipped. The first skipped command no longer narrows the copy's range of unknown commands.

**Test.** `RestoredCommandsTest.skipsAReservationOfTheBackupThatAppliesAfterACopyOfTheState`.

**Cost.** In a group that was ever restored, a command that is in flight during a copy is skipped although it has never run. An
application that starts from a copy must apply the same rule itself.
