# An application's key could clear every outage

Found by a model-run tester, on real processes.

- **How it showed:** a program with an application consumer's keys sent the ledger's update with an empty list, and the shard adopted it.
- **Cause:** ports are not in the replicated state, so the group could not tell a shard from an application.
- **Fix:** the switch to protocol version 5 lists the shards, and the group's configuration keeps them. Only a shard may act for the ledger, and only an application may claim or report commands.
- **Limit:** any application of a group may still join its shared consumers. That is how a standby joins.
- **Test:** `SharedConsumerTest.separatesShardsFromApplications`.
