# `readHead` preceded commits that had returned

Found by two model-run testers, of the connectors and of clients' records (record/1). For 99 of 100 cross-group commits, the
participant's head was before the block with the effect.

**Cause.** The query followed certified blocks, but a participant applies a commit in a later block.

**Fix.** A status can report the group's clock and its oldest unsettled reservation or queued commit. `readHead` waits until 5
replicas have applied or released what they had at their first answer, in a block that the head covers. `readCertifiedHead` keeps
the old rule for `cursor=now`, `external recover`, state copies and receipt saves, which an outage must not stop.

**Test.** `HeadScenarioTest` and `EffectConsumerTest.readsTheHeadWithoutWaitingForALaterReservation`.

**Cost.** `readHead` takes one more poll, of 500 ms, if something is unsettled, and waits for a reservation in doubt. A resource's
backlog counts as unsettled until it is empty.
