# The override that `accept-restore` offered gave a decision a second winner

- **Found by** a model-run tester, on real processes.
- **How it showed:** the shard was only paused. The refusal ended with "or add --ignore-unreachable". With that option a rival won a decision whose first winner was in the shard's intact record.
- **Cause:** one flag covered 14 kinds of refusal in all groups, and did not tell a record that is incomplete from one that was not read. Any timeout during the read of a record also ended that record.
- **Fix:** only an `IncompleteRecordException`, which needs an answer of the shard, or a shard's signed removal has a `Waiver`. A waiver names one source of one group, and is printed with its consequence.
  None is printed while a problem without a waiver remains, since its remedy may remove the others.
- **Cost:** a shard that is gone takes one more command, `member revoke`.
- **Not built:** waivers in the membership log. No later command needs them, and the report has each one.
- **Test:** `StandbyRecordsTest.waivesNoShardThatDoesNotAnswer`, `waivesOneSourceOfOneGroup`, and `RecoveryIT.restartsTheGroupFromTheBackupOfThreeSurvivors`.
