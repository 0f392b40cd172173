# `accept-restore` examined only one of a group's shards

A model-run tester found the first two cases on real processes. The last was found by reading, and is tested only on engines.

| how it showed | cause | fix | test in `StandbyRecordsTest` |
| --- | --- | --- | --- |
| The active shard lost its disk with the group, and its standby was behind. The acceptance named no source, an executed command ran again, and an outage was gone. | The checks for an unfinished recovery, an unverified position, a fork and a stream error ran only on the longest record. The empty shard had answered, so it counted as read. | They run on every shard, and so does the check for a `CONFLICT`. | `refusesAShorterRecordThatMayBeIncomplete` |
| One shard had started from `copy-state` after the backup. The acceptance refused, and `--ignore-unreachable` lost effects that the other shard had. | All pages came from the longest record. | A page that it lacks comes from another shard in the same history. | `readsThePrefixThatTheLongestRecordLacksFromTheOtherShard` |
| One shard is in the middle of an earlier restore's import, and the other is still in the history before it. The first counted as the longer one. | Records were ordered by epoch, although the import may end before the other's position. | The acceptance refuses. Only the origins of the imported results would tell which is longer. | `refusesARecordThatEndsInAnUnfinishedImportBesideAnEarlierOne` |

The selection moved from `LedgerClient` to `ShardRecords`, where the tests on engines reach it.

**A wrong guess.** A repeated acceptance seemed to take a stale shard for the longest once that had entered the new history. But no subscription follows a suspended group.

**Rejected, by reasoning.** Taking the longest record among those with a complete prefix is simpler, but loses the last blocks of the other one.
Trusting a running active shard beside a recovered standby would avoid some refusals, but a standby applies leases and ledger lines without a claim, so it can be ahead.
