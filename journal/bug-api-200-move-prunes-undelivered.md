# Moving a group from a lagging shard pruned its commands (api/200)

**Found by** a model-run tester of the APIs. The shard was behind by more than the retention, and the group had an application consumer too. After the documented steps, a certified command never ran.

**Cause.** Removing the shard removed its acknowledged position, so the group pruned up to the application's position before the next shard was added.

**Fix.** From protocol version 4, the removal's signed change makes the group keep that position until it has another shard. The hold ends after a retention period, and at least an hour, so that a shard that is retired for good does not stop pruning for ever.
`--discard-undelivered` omits it. Under version 3, the command refuses such a removal without that option. A move in one signed change was rejected, since the documented steps would still lose commands.

**Test.** `ShardHoldTest`.
