# `accept-restore` examined only one of a group's shards

A model-run tester found the first two cases on real processes. The last two were found by reading, and confirmed on engines.

| how it showed | cause | fix | test in `StandbyRecordsTest` |
| --- | --- | --- | --- |
| The active shard lost its disk with the group, and its standby was behind. The acceptance named no source, an executed command ran again, and an outage was gone. | The checks for an unfinished recovery, an unverified position, a fork and a stream error ran only on the longest record. The empty shard had answered, so it counted as read. | They run on every shard, and so does the check for a `CONFLICT`. | `refusesAShorterRecordThatMayBeIncomplete` |
| One shard had started from `copy-state` after the backup. The acceptance refused, and `--ignore-unreachable` lost effects that the other shard had. | All pages came from the longest record. | A page that it lacks comes from another shard in the same history. | `readsThePrefixThatTheLongestRecordLacksFromTheOtherShard` |
| An acceptance was interrupted during its import. Its repetition lost the remaining commits, and named no source. | Records were ordered by epoch. The shard that was behind ends its rewind first, and so had the highest. | A record in the new history ranks last, since the group has all its blocks. | `continuesWithTheLongestRecordAfterTheOtherShardHasEnteredTheNewHistory` |
| The same, with a second restore before the repetition. | The same. | The acceptance refuses. Either shard can be the longer one, and only the origins of the imported results would tell. | `refusesARecordThatEndsInAnUnfinishedImportBesideAnEarlierOne` |

The selection moved from `LedgerClient` to `ShardRecords`, where the tests on engines reach it.

**Rejected, by reasoning.** Taking the longest record among those with a complete prefix is simpler, but loses the last blocks of the other one.
Trusting a running active shard beside a recovered standby would avoid some refusals, but a standby applies leases and ledger lines without a claim, so it can be ahead.
