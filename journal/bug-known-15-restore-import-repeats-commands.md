# A restore's import ran commands again

Found by a model-run tester of the known issues. After the loss of a group and of the ledger's disk, `accept-restore --history`
imported 40 commits, and the ledger ran their commands again: under `--commands skip`, and also from an old copy of its directory.

**Cause.** A recovery named only a sequence, of no particular history. The restore had also discarded the acknowledgements that
expose an old copy.

**Fix.** A shard notes the history in which its process first passed the position check. A restore between its position and that
history is unverified. Every command that committed before the group resumed is then uncertain: in kept blocks, in the import, or
reserved in the backup. The resuming step certifies the group's clock, which separates those from new commands. `DeliveryPlan`
applies the choice of a recovery that knew the restore, and otherwise stops with `COMMANDS_UNCERTAIN`. `external recover` now also
works during the suspension. The reproduction needs `--ignore-unreachable` now, since a recovered shard is an incomplete holder,
and the choice for an old copy; an adapted copy does both.

**Test.** `RestoredCommandsTest`, `ExternalServiceIT.needsAChoiceForCommandsAfterARestoreThatItHasMissed`, and
`EffectConsumerTest.verifiesAPositionOnlyInTheHistoryThatARestoreBegins`.

**Cost.** An intact shard that was stopped during a restore needs one `external recover --commands execute` if it lacks such a
command. For a restore that was accepted before rules version 3, the restart epoch's time stands in for the clock.
