# A partitioned ledger shard or gateway raised no alert

Found by a model-run tester. A shard delivered nothing for 6 minutes while `external status` exited with 0. A gateway answered only 504.

**Cause.** The only rule on delivery needed a lag of 50,000 blocks, and the only rule on a gateway was `up`. The rules also added up the equally numbered groups of two clusters.

**Fix.** A shard reports its stall as `stream_error`, in `/readyz` and as a lag in seconds. Four new rules cover shards, application consumers and gateways. Group rules keep `cluster_id`.

**Test.** `tools/alerts-test.yml` and `HealthIT`.
