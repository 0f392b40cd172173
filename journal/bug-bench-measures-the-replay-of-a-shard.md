# `bench` reported a shard's replay as delivery latency

**How it showed.** A model-run tester stopped or replaced one ledger shard of a pair under load. `delivery_latency_ms` had a p99 of 36 to 236 s, although the other shard had saved the effects at once.

**Cause.** `DeliveryLog` read the record of one shard, the one that was active after the run. A shard that was down records the times of its replay.

**Fix.** `DeliveryRecords` reads the records of all shards of a group concurrently, and takes the earliest save of each commit. One concurrent probe finds the shards that do not answer, so any number of them costs one timeout, and each gets a warning. With standbys, twice as many entries are read.

**Test.** `StandbyDeliveryIT`.
