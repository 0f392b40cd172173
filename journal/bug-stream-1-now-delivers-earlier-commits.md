# `cursor=now` delivered earlier single-group commits

Found by a model-run tester: 21 commits, in one run under load.

**Cause.** `now` was the certified head. The simulator confirms that a single-group commit is certified at once, but applied only after an earlier reservation on its resource has settled.

**Fix.** `now` is `readHead`, which waits for what was unsettled at the request. The response begins after that.

**Test.** `HeadScenarioTest.followsASingleGroupCommitThatWaitsBehindTheReservation` and `EffectStreamIT.startsNowAfterTheBlockThatAppliesAQueuedCommit`.

**Cost.** `now` gets 503 while a reservation waits for a group that is down. A saved cursor still works. Filtering by commit timestamp would not wait, but every later
cursor would have to carry the filter, and a reader would see gaps in a resource's versions.

Median time to a stream's first event in ms, over 20 requests in each run. 16 planners share one account in 2 groups, on a heavily loaded machine. The runs alternated.

| cursor | 0.2.0 | with the fix |
| --- | --- | --- |
| `now` | 371, 187, 530 | 286, 204, 126 |
| saved, which now waits for the groups' confirmation | 70, 64, 51 | 158, 122, 77 |

With the head query's fixed poll interval of 500 ms, one run of `now` took 585, so the interval now starts at 50 ms. These runs did not show the bug on 0.2.0.
