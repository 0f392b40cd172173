# With 2 replicas down, one slow link between followers deposed every leader

Found by a model-run tester of the core, as a regression of [the wait for 5 confirmations](bug-limit-2-rollback-and-later-liar.md).
With replicas 5 and 6 killed and 1 s of one-way delay between followers 3 and 4, 60 s brought 24 commits and 34 leader changes.

**Cause.** Every commit needed the slow link, and no timeout covered it. The round trip estimate counted the stale, small samples of
the down peers, and replicas 0 to 2, whose 3 suspects the others join, had no slow link of their own.

**Fix.** A status carries the sender's round trip to its fourth nearest voting peer. The timeouts use the largest of the old estimate,
that value, and the fourth smallest such report of the voting peers. Each absent member leaves one value fewer to discard, so the result
is at most an honest replica's while at most 2 members are unreachable or lying. The old field still serves the choice of a leader.
[A backoff that survives commits](bug-core-30-nonvoting-member-hides-slow-link.md) followed later.

**Test.** `SlowLinkTests`: 7 cases change leaders without end without the fix, and 2 fail if the largest report is used. The tester's
script passes: 128 commits and 2 leader changes in 60 s, one at the onset and one for the return to replica 0. A run with 150, 300 and
600 ms in turn had none.

**Cost.** One field in `PeerStatus`. While a quorum needs a slow link, a faulty leader is detected later, as with a delay between all sites.

**What remains.** The estimate lags a new delay by a few seconds, and by 3.5 s more if the absent replicas are paused, so leaders can
change at the onset. A round trip counts as 2 s at most. Each block still takes the slow link.
