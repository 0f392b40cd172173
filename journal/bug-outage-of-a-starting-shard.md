# A confirmed `set-down` was lost with the disk of a shard that had just started

**How it showed.** `LedgerFailoverIT` failed once on a busy machine: after the sole shard's disk was lost, a command on a crane that was down read `EXECUTED`.

**Cause.** A shard that has not yet verified its position must not publish its outages, since its journal may be an old copy. The confirmation then left that to the maintenance, which runs every 2 s,
but still reported success. Until then the group had no copy of the outage.

**Fix.** The confirmation waits until the shard may publish, and then until the group has stored the list.

**Test.** `LedgerFailoverIT.keepsAnOutageThatASoleShardReceivesBeforeItsPositionIsVerified`. It failed 3 of 3 runs without the fix, though it could pass if the maintenance ran just before the shard is killed.
