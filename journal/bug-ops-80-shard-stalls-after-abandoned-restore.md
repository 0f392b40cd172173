# ops/80: a running shard delivered nothing after a restore was given up

Found by a model-run tester of the operator's tools. The restored replicas had run, `accept-restore` had not, and the original directories were put back.
The shard reported `RESTORE_PENDING` until it was restarted.

**Cause.** A consumer keeps the head with the highest epoch, which was the suspended one.

**Fix.** It discards the head of an unsigned restore once 5 active replicas serve the earlier history, unless the membership log has ended that history.

**Test.** `EffectConsumerTest.followsTheOriginalHistoryAfterAnAbandonedRestore`.

**Cost.** Until it learns of an acceptance, a running consumer follows 5 old directories, as a restarted one already did.

**Open.** Replicas that keep serving the suspended proof bring that head back, and delivery stalls without an error: `ignoresTwoReplicasThatServeAnAbandonedRestore` is expected to fail.
The tester also saw a running gateway answer 504 until its restart, probably because `GroupView` keeps the certified epoch. That has no test.
