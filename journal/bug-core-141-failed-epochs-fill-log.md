# A group that clock skew had stalled filled its disks

Found by a model-run tester of the core. With 3 clocks 10 s ahead, each failed epoch added about 600 kB to every log, until replicas exited for lack of space.

**Cause.** Each leader proposed the pending requests again. A replica logs an untimely block too, and truncates its log only after a commit.

**Fix.** A leader that hears a skewed peer, and fewer than 4 voting peers whose clocks agree with its own, proposes a first block without requests. If that commits, the next block has them.
Other stalls keep their full first blocks, because an empty one would reset the timeouts that large blocks on slow links need.

**Test.** `ClockSkewScenarioTest` failed before. The tester's script passes: the log grew by 25 kB in 300 s.

The first fix also counted the clock of a replica that cannot vote, so 2 skewed clocks and an empty disk still grew the log. A second model-run tester found that, and the test has that case.

**Cost.** One more block after such a leader change.

**Limit.** That rate is about 7 MB for each day of the stall. 

**A liar that claims to vote** kept the old rate. A leader now also proposes an empty first block after 3 epochs without a certified block, whatever its peers claim. The timeout backoff has started by then and outlasts a commit, so large blocks keep their timeouts.
That rule alone failed `ClockSkewScenarioTest`, which measures earlier, so both stay. Counting epochs without a commit failed `BlockLimitTests`, whose blocks are certified and so not proposed again.
`ClockSkewLiarScenarioTest.proposesNoRequestsWhileTheFaultyReplicaClaimsToVote` failed before.
