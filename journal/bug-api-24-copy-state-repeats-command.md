# A shard that started from `copy-state` after a restore ran a command again

Found by a model-run tester of the APIs. The shard's disk and its groups were lost. A backup from under load held a reservation
whose command had run since. It was applied after `external copy-state`, and the command ran a second time.

**Cause.** A copy covered only the blocks up to its position. A recovery covers every command from before the group's resumption,
but the copy's position is after the restore, so the shard saw none.

**First fix.** If the group was ever restored, the shard skipped the commands with at most the copy's `maxCommitTimestamp`. That also
skipped the commands in flight during any later copy, although they had never run.

**Fix.** Under rules version 3, a resumption records the highest of the group's clock and its reservations' timestamp
limits. `StateCopy.maxRestoredTimestamp` has it, and the shard skips only the commands up to it.
The clock alone was rejected, since an unsettled reservation can commit above it. A group that an earlier release restored records
the bound at the upgrade. [bug-review-125](bug-review-125-reservation-above-resume-timestamp.md) covers the commits that can exceed it.
The first skipped command no longer narrows the copy's range of unknown commands.

**Test.** `RestoredTimestampTest`, `RestoredCommandsTest.skipsAReservationOfTheBackupThatAppliesAfterACopyOfTheState` and
`runsANewCommandThatIsInFlightDuringACopyOfTheState`.

**Cost.** A field in the restore's row and in `GroupTimeAnswer`. An application that starts from a copy must apply the same rule itself.
