# Beside an executor, a full group stopped ordering the blocks that pruning needs

**Found** by a model-run tester, on real processes. After 2,048 maintenance blocks in a row the sequence stopped, and nothing was pruned after the retention.

**Cause.** A subscriber acknowledges such blocks after 1,024. An executor acknowledges only through its finished cursor, which they never advanced. The replicas then took it for a stopped consumer.

**Fix.** The same 1,024 blocks count as work for the active instance. That costs one update for each 1,024 blocks.

**Test.** `ConsumerFailoverScenarioTest.acknowledgesMaintenanceBlocksLikeASubscriber`.
