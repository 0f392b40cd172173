# An edit that swapped an executor's only group ended it

- **Found by** a model-run tester, on real processes, in about one of six edits.
- **How it showed:** `member edit` took the only group and gave back another. The executor ended with `PERMISSION_DENIED`.
- **Cause:** it ended once every group's last answer was a denial. The regained group's denial was from before the edit.
- **Fix:** only the groups of the cluster file count, and each must have kept denying for 5 s since the consumer's last membership change. Clearing the denial when the file has the group again would not do: the other group's denial can arrive before the file, and the regained group can apply the change after it.
- **Cost:** an executor with the key of a ledger shard ends after 5 s instead of at once.
- **Tests:** `CommandClaimScenarioTest.followsEditsThatSwapItsOnlyGroup` and `endsIfEveryGroupKeepsDenyingIt`.
