# A copy from during `external recover --commands execute` repeated commands

Found by a model-run tester of the APIs, in the fix of [the rollback](bug-known-2-rollback-repeats-commands.md). A shard's directory
was copied after the recovery, and put back during the catch-up. A command that was `EXECUTED` ran again, unreported.

**Cause.** A recovery accepts every acknowledgement up to its `through_sequence`, also those that the shard makes afterwards.

**Fix.** Only the acknowledgement of a later block confirms a command. The acknowledgement itself is such a block in an idle group.

**Test.** `ExternalServiceIT.needsAChoiceForCommandsAfterARestoreThatItHasMissed` and
`RestoredCommandsTest.mayReplayEachAcknowledgementThroughTheLastBlockOfARecovery`.

**Cost.** During such a catch-up, a request for an executed or refused command of the group waits, and can time out.
