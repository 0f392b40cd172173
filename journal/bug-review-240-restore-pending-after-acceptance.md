# A subscription ended with `RESTORE_PENDING` after the acceptance

A model-run fixer saw one timeout in `RestoreIT.assertEachVersionIsDelivered`. In a loop of that step under load, 1 of 44 subscriptions that
began right after `accept-restore` ended with `RESTORE_PENDING`.

**Cause.** The stream reported the suspension after any 5 statuses. A client has the certificate of the resuming block before the replicas need to have its proof,
so all 5 can still prove a suspended head.

**Fix.** It reports the suspension only once 5 replicas have executed no later block, as `readHead` does.
`RestoreIT` now fails at once if its subscription ends. It also waits for the shard to reach the consumer's position, since a consumer beyond the record gets `COMMITS_LOST`.

**Test.** `EffectConsumerTest.awaitsTheProofOfABlockThatMayHaveResumedTheGroup`.

**Cost.** While a suspended group executes blocks, the error can take one further poll: see review/300.
