# `cursor=now` delivered earlier single-group commits

Found by a model-run tester: 21 commits, in one run under load.

**Cause.** `now` was the certified head. The simulator confirms that a single-group commit is certified at once, but applied only after an earlier reservation on its resource has settled.

**Fix.** `now` is `readHead`, which waits for what was unsettled at the request. The response begins after that.

**Test.** `HeadScenarioTest.followsASingleGroupCommitThatWaitsBehindTheReservation` and `EffectStreamIT.startsNowAfterTheBlockThatAppliesAQueuedCommit`.

**Cost.** `now` gets 503 while a reservation waits for a group that is down. A saved cursor still works. Filtering by commit timestamp would not wait, but every later
cursor would have to carry the filter, and a reader would see gaps in a resource's versions.
