# Permanent refusals looked like success or were retryable

Found by a model-run tester. A stream without a grant, or with a pruned cursor, got 200 and an `error` event. A command lookup without a ledger shard got 503 for ever.

**Cause.** The gateway wrote the response head before it asked the groups. `LedgerClient` treated a cluster without a shard like a group that moves between shards.

**Fix.** The gateway checks the grants itself, and waits for `Subscription.getStartConfirmation()`. It waits at most 5 s, so that a group that is down does not withhold
the terminal's other groups. The lookup gets 409 if the cluster has no shard at all.

**Test.** `EffectStreamIT`, `GatewayHttpTest` and `UnassignedGroupTest`.
