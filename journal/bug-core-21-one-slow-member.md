# With 2 replicas down, one follower with a slow disk deposed every leader

Found by a model-run tester of the core. With replicas 5 and 6 killed and 1.2 s added to each sync of replica 4, 3 of 6 and 4 of 4 calls
ended `UNKNOWN`, with 16 and 14 leader changes in 40 s. With 600 ms on all links of replica 4, nothing committed.

**Cause.** Every quorum needed the slow member, but a replica's timeouts covered only its own syncs, so the 3 prompt followers suspected each leader.

**Fix.** A status carries the median of the sender's last 3 syncs. The timeouts use the fourth smallest report of the voting peers, at most 5 s,
if that exceeds the replica's own. A prompt replica with 4 prompt voting peers is therefore unaffected by liars.
[The reported round trips](bug-core-20-slow-follower-link.md) already covered the slow links.

**Test.** `SlowLinkTests`: the 4 cases with slow disks fail without the fix, and the 2 with liars fail if the largest report is used. The 2 new
cases with a distant follower passed before. In the tester's script, 12 of 12 and 10 of 10 calls commit, each run with 1 leader change in the 40 s;
in the second run, whose log was read, that was the return to replica 0. With the slow links, 60 of 64 calls commit, with 2 leader changes.
The control, with 5 slow disks, passed twice without a leader change, and once before the fix. One more run with the fix, beside other tests,
had 1 leader change and 1 `UNKNOWN` in 7 calls; its log was not kept, so the cause is unknown.

**Cost.** One field in `PeerStatus`. While a quorum needs a slow disk, a faulty leader is detected later, as when all disks are slow.

**What remains.** The report lags by 2 syncs and a status, so the leader can change at the onset, and again for the return to the preferred one.
A call that meets such a change may time out.
