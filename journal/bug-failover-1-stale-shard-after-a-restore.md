# A shard that missed a restore erased an outage and executed a refused command (failover/1)

**Found by** a model-run tester, on real processes. With one of two shards stopped, a `set-down` succeeded and a command was `REFUSED`. The group was restored from an older backup,
and the stopped shard was recovered with `--commands execute`. The outage was then gone on both shards, and the refused command read `EXECUTED`.

**Causes.** A restore cleared the group's outage list, and the first shard published its own, however old. Independently, the import reinstates commands without the outage changes between them,
so a shard evaluated commands that it had not received against the wrong list.

**Fix.** The longest journal decides for the lost history, as it already does for the commits.

- Before it signs, `accept-restore` orders a `restore_outages` step with that journal's list. The group takes it, or the backup's if the journal ends within the backup. Every shard adopts the result from the stream, before any new command.
- After that result, a shard skips each reinstated command that it had not received, and answers `UNKNOWN`. Settled reservations and repairs run, since no journal that was read has them.

The step has no effect once the restore is signed. The shards then follow the new history, so a repeated `accept-restore` could take the stale journal for the longest.

| rejected, by reasoning | why |
| --- | --- |
| Only a shard that ran through the restore publishes. | It may have lagged too, and after the loss of a site no shard has run through it. |
| Each shard publishes its list with a version, and the newest wins. | A command that commits between the two lists is evaluated against the stale one. |
| The import repeats each outage change at its position. | It gives `REFUSED` instead of `UNKNOWN`, but changes the import's numbering, and fails for a record with a gap. |

**Limits.** `--ignore-unreachable` loses the changes that only an unread shard has. A client that asks the stale shard gets `UNKNOWN`, although the other one knows the result.
Neither a Promela model nor the simulator covers the step.

**Tests.** `RestoredStandbyIT.keepsAnOutageThatAStoppedShardHasMissed`, `RestoredOutagesTest`, and `RestoredCommandsTest.skipsAnUnseenCommandAndAdoptsTheRestoredOutagesOfSeveralShards`.
The last one showed a fault of the first version, which listed the skipped commands by decision: a replay took an earlier part of that decision for skipped too, and failed.
