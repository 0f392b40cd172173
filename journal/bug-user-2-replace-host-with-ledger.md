# "Replacing a dead machine" omitted the recovery of a ledger shard

Found by a model-run tester of the operator's procedures. On the new host, `cluster start` exited with 1 and delivery stayed down.

**Cause.** The shard rightly refuses to start without its journals, but `replace-host` and the procedure treated it like a
replica.

**Fix.** `replace-host` prints the recovery command with the shard's index and groups, and docs/operations.md has the step. The
shard cannot choose for the operator whether commands run again, so the first script, which has no such step, still fails. A copy
that runs the printed command passes.

**Test.** `InitCommandTest.namesTheRecoveryOfALedgerShardOnAReplacedHost`.

**Cost.** None.
