# Two replaced ledger shards forget the results of earlier commands

**How it showed.** A model-run tester replaced both shards of a group in turn, with full health in between. Of 132 sampled results, 69 changed from `EXECUTED` or `REFUSED` to `UNKNOWN`. No command ran twice, and executors' reports stayed.

**Cause.** The ledger's results are only in its journals. A new shard starts with `recover --commands skip` or `copy-state`. Both read the replicas, and mark every earlier command as possibly skipped.

**Still open.** No existing mechanism closes it:

- A replay with `--commands execute` derives the same results only if the outages were shared since the first block, and no recovery or restore has skipped a command. Otherwise it reports `EXECUTED` for a command that never ran. It also needs unpruned blocks.
- `copy-state` verifies a copy against the group's certificates, which do not cover the ledger's refusals. No request transfers a shard's state to another.
- The surviving shard's record has the refusals, but a lookup also needs its ranges of skipped and unseen commands, and no journal entry imports those.

A fix would send the survivor's refusals and those ranges to the new shard, in a new frame and a new journal entry.

**Test.** `ReplacedShardPairIT.keepsTheResultOfAnEarlierCommand`, which is expected to fail.
