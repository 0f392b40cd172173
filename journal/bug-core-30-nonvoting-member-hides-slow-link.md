# A member that cast no vote hid the slow link that a quorum needed

Found by a model-run tester of agreement, after [the fix for slow links](bug-core-20-slow-follower-link.md). Replica 6 was down, the clock of replica 5 was 30 s
behind, and all links of replica 4 had 300 or 600 ms of delay. In 36 s nothing committed and the leader changed about 40 times, while
`/readyz` was 200. With a liar as replica 5, 61 decisions committed in 29 leader changes.

**Cause.** The timeouts take the fourth smallest round trip among the peers that report as active. A member that reports so but does not vote
displaces the slow one, whose vote every certificate needs. The doubling of the timeout ended with each epoch's first commit.

**Fix.** Once a follower's own timers have accused 3 different leaders, `TimeoutBackoff` keeps the doublings across commits and suspends the detectors of
persistent delay. Two liars cannot start it, nor can requests for a handover. It loses one doubling in each 30 s of fast commits, and a leader keeps it
for 3 minutes at most. The silence timeout is unchanged. A status also carries the sender's wall clock, so a replica with a skewed clock
reports that it is not ready and not active, in an idle group too.

Two first versions failed. Idle ticks counted as fast commits, so the count of leaders never reached 3 on slow disks. And with a doubling lost every 10 s,
the backoff was gone after one term of the liar, which votes for its own blocks.

**Test.** `SlowLinkTests.keepsLeaderWithANonvotingMemberAndOneDistantFollower`, `TimeoutBackoffTests`, and
`ReadinessScenarioTest.reportsASkewedClockInAnIdleGroupUntilItIsSet`. In the tester's script the three variants commit 59, 116 and 127 decisions in 36 s,
each with 1 leader change, the return to replica 0.

**Cost.** One field in `PeerStatus`. After 3 slow leaders in a row, a slow or censoring leader is detected later, for up to 3 minutes. A group that needs the
backoff changes its leader every 3 minutes, and several times at the onset.

**What remains.** Behind a member that casts no vote, very slow syncs still need a higher `max_leader_timeout_ms` (`commitsBehindANonvotingMemberWhileOneDiskTakes20Seconds`,
expected to fail). Letting the slowest member raise the cap covered that, but allowed [core/40](bug-core-40-censors-use-backoff.md). A follower sees the same in both:
failed epochs, one peer that reports slow syncs, and a leader whose block does not commit.

**Failed attempt at that.** While one peer was unheard, any peer but the leader could raise the cap, since those three cannot all be faulty. The test of 20 s passed.
But an honest leader's epoch can also need its timeout, when its first proposal is lost. With one member down and a liar that claimed slow syncs, the first commit after outages of 300, 500 and 900 s
took 63, 317 and 279 s, against 16, 9 and 7 s. That breaks P5 with 2 faults, so it was left out. `commitsSoonAfterAnOutageWithOneMemberDownDespiteAClaimOfASlowDisk` keeps that case.

**Why such an epoch needs its timeout.** By reading: the leader repeats its proposal, but with the original time. After `clock_tolerance_ms` a follower accepts it without a vote, so the epoch cannot commit.
Voting for a block as old as the timeout would give a faulty leader nothing new. But a follower whose clock was skewed at the arrival, and a block below its parent's time, end an epoch in the same way,
and each such case would turn one false claim into a stall of minutes. That was not built.
