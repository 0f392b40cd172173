# The ledger kept delivering after two proven winners

Found by a model-run tester of operations. After a rollback of all disks, `audit` proved two outcomes from format 2 certificates,
but `external status` showed no fork and commands kept running.

**Cause.** Such evidence does not show which of the voting groups has forked, so nobody acted on it.

**Fix.** A command cannot be undone, so the operator's `audit` sends the evidence to the shard of every group that voted, unless a
restore has lost one of the votes. The shard saves it and stops those groups. Replicas and clients still disable nothing, because
they take evidence from anyone.

**Test.** `SuspectedGroupIT`.

**Cost.** One forked participant stops the delivery of sound groups that voted with it, until the operator deletes the file there.
