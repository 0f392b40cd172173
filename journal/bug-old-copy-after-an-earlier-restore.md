# An old copy of a shard forgot an outage after a restore that 0.2.0 accepted

Found by reading, and confirmed by a unit test of the shard.

- **How it showed:** a shard started on a copy from before an `external set-down` and a restore, and ran the resource's next command.
- **Cause:** it asked for a confirmation only if the group had resumed under rules version 4, and stored that as a flag.
- **Fix:** the flag is gone. `Recoveries.needsRecovery` derives the stop from what 0.2.0 already stores: a missed restore without a later recovery or `copy-state`. So it holds before the switch to version 4 too.
- **Cost:** a shard that missed a restore under 0.2.0 and never needed a recovery stops at its first command after the upgrade. It cannot tell whether it has forgotten an outage. The changelog has the step that avoids the stop.
- **Test:** `RestoredCommandsTest.executesNoCommandFromACopyThatPrecedesAnOutageAndARestore`.
