# A ledger shard was ready during its replay

**How it showed.** For a model-run tester, `replace-host` printed `consumer-1: ready` and exited while that shard was at about block 3,000 of 30,000 and could not take over.

**Cause.** The command waits for `/readyz`, which looked only at the stream's error.

**Fix.** `/readyz` answers 200 only if every group is healthy, as `fenceline_ledger_healthy` and `cluster health` define it: the position is verified, and no recovery is in progress.

**Test.** `LedgerMetricsTest.isReadyOnlyIfEveryGroupIsHealthy`.
