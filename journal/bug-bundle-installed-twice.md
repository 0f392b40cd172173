# A bundle that was installed twice let a replica contradict its votes

Found by a model that read the manual, whose only guard was a sentence.

**Cause.** A formatted directory claims that its replica has never voted, so a second copy is a rollback to before the first vote.
Peers expose that by showing the replica one of its votes, but they kept those only in memory. Once they had restarted, and the latest proof lacked its signature, it became `ACTIVE` at once.

**Fix.** Each replica logs the first vote that each peer shows it, as part of its voting record, and shows that one if it has no later one.
A signed vote cannot be forged, so a liar cannot force a rejoin. It costs about 700 bytes in each voting record. No frame changes, and release 0.3.0 ignores the field.

**Rejected: rejoin whenever a formatted directory sees a certificate.** A first start after the group's first block has that input too.
If 2 replicas start late and 2 of the other 5 then stop or lie, the late ones never get 5 intact peers, although only 2 members are faulty. `votesAfterALateFirstStartBesideTwoStoppedPeers` is that schedule, and commits nothing under that rule.

**A first version synced that record at once.** That shifted every simulated schedule: it exposed [another bug](bug-target-position-follows-a-later-commit.md), and the worst commit of `FailoverScenarioTest.leavesSlowLinkButIgnoresDelayBetweenSites[10]` took 72.6 ms against a limit of 72.1.
The sync was removed, since the one before the peer's next commit vote covers the record. The cause of that one slow commit was not investigated.

**Limit.** It is still an undetected rollback if the disk is lost within a second of its first vote, or if the 4 answering peers have all lost the record: by a rebuild, or by a restart with no commit since. The replica then counts among the 2 faulty members.
`FormattedDiskTests.EarlyLoss` is expected to fail for the first case.

**Test.** `FormattedDiskTests.detectsASecondFormattedDiskAfterEveryPeerHasRestarted`.
