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

**A disk that was lost within a second of its first vote** stayed undetected, since peers learn votes from statuses. Now a replica that has never voted shows a signed id of its log in place of its last vote.
It votes only after 4 peers have answered its probe, and a probe carries that status, so they all have the id. A second copy has another one, and 2 of its 4 answers come from those peers.
The id is a digest of the log's salt, which is durable before the first message. An id in a log record would have needed a sync at each first start, or a power loss could make a replica look like its own second copy.
My first version signed it as a prepare vote, which the tests' vote checker rightly took for a contradiction, so it has its own signature domain.
It adds no message and no sync. Release 0.3.0 ignores a vote at sequence 0, in a status and in the reply to a probe, so the id needs no protocol version. `bin/verify upgrade` starts its cluster with both releases to check that. The simulator's logs have no id, since none of its faults formats a disk again.

**Cost.** A second copy rejoins also if the first one only started, and never voted. Three such hosts leave a new group without a quorum, until all 7 are installed again.

**Limit.** If the answering peers have lost the record too, more than 2 disks of the group have failed, or power failed before any of them synced again. The copy is then an undetected rollback.

**Test.** `FormattedDiskTests.detectsASecondFormattedDiskAfterEveryPeerHasRestarted`, `detectsASecondFormattedDiskAfterOneVote` and `votesAfterARestartBeforeItsFirstVote`.
