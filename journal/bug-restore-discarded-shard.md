# A restore did not ask for a shard that had left with `--discard-undelivered`

- **Found by** a model-run tester, on real processes.
- **How it showed:** the active shard was lost with its group and revoked with that option. The acceptance named no source, and a retry ran a command again.
- **Cause:** a group knows no ports, so it recognized a shard's removal only by its hold.
- **Fix:** the change has `discards_undelivered_blocks`, and the group records that removal like the other. Version 4 has no such field, so the command refuses the option until the upgrade is finalized.
- **Rejected, by reasoning:** recording every removed consumer. The log omits the first cluster file, so a revoked application would need a waiver too.
- **A removal under version 4** left no trace in any result, so the acceptance reads it from the membership log. It asks unless the backup has rules version 5. So it also asks needlessly, for a backup between that change and the upgrade, or a revoked application of the first cluster file.
- **Test:** `StandbyRecordsTest.refusesARecordThatEndsBeforeTheRemovalOfAnotherShard`, `UnmarkedRemovalTest`.
