# review/300: a busy suspended group never ended a subscription

Found by a model-run review of the fix of review/240. It was reproduced only with scripted replicas.

**Cause.** `RESTORE_PENDING` needed 5 replicas whose latest status had no executed block after the proven head. A suspended group still orders and refuses requests,
so its replicas can be ahead of their proofs at every poll.

**Fix.** The stream keeps each replica's lowest report, as `readHead` keeps the first. Any 5 still cover a block that resumed the group before the subscription.

**Test.** `EffectConsumerTest.reportsTheSuspensionOfAGroupThatKeepsExecutingBlocks`.

**Cost.** None.
