# Removing one of two shards blocked zone moves for 7 days

Found by a model-run tester, on real processes.

- **How it showed:** `zone move` and `cluster health` claimed that the group had no shard.
- **Cause:** each removal started a hold, which only a new shard or a timeout ended. The timeout also let a group without a shard prune commands that had not run.
- **Fix:** from protocol version 5 the hold lasts exactly while the group has no shard. The switch corrects an existing hold.
- **Tests:** `ShardHoldTest.holdsNothingWhileAStandbyRemains` and `keepsTheHoldWithoutATimeout`.
