# A member that casts no vote hides the slow link that a quorum needs (open)

Found by a model-run tester of agreement, after [the fix for slow links](bug-core-20-slow-follower-link.md). Replica 6 was down, the clock of replica 5 was 30 s
behind, and all links of replica 4 had 300 or 600 ms of delay. In 36 s nothing committed and the leader changed about 40 times, while
`/readyz` was 200. With a liar as replica 5, 61 decisions committed in 29 leader changes. Killing replica 5 ended the stall within 4 s.

**Cause.** The timeouts take the fourth smallest round trip among the peers that report as active. A member that reports so but does not vote
displaces the slow one, whose vote every certificate needs. The doubling of the timeout ends with each epoch's first commit.

**Not fixed.** Reporting as inactive after a failed clock check would cover only the honest case. A liar needs a timeout that rests on no claim,
such as a doubling that survives a commit and decays. That has not been tried: the detectors of persistent delay need it too, and a faulty leader must not inherit it.

**Test.** `SlowLinkTests.keepsLeaderWithANonvotingMemberAndOneDistantFollower`, expected to fail.
