# A healed rollback and a later liar certified two winners

Found by reading (it was admitted in [forgotten-signatures.md](forgotten-signatures.md)), and reproduced on real processes by a
model-run tester of the core. A faulty leader showed a certificate to three honest replicas and kept the 4 commit votes. One voter
restarted on an old disk, reported below its vote, and helped commit a rival in a later epoch. Only then did a second liar add the
fifth vote, and two gateways held certificates for rival branches.

**Cause.** A commit vote needed only the voter's own sync. Four votes could therefore exist for a block that a leader change may
drop, and signatures never expire.

**Fix.** A replica tells its peers when it has synced a certificate, and signs its commit vote only once 5 replicas have done so.
A block with one honest commit vote then survives every leader change, and a dropped block gets at most 4 votes: 2 from replicas
that are still in its epoch, and 2 from liars. The confirmations are unsigned and go directly to the peers, so they need no
signature check and no second sync, and execution overlaps them. Rejoining like a wiped replica whenever 5 peers answer was
rejected: only 4 answer in this schedule.

**Test.** `ForgottenSignatureTests.certifiesNoDroppedBlockAfterRollbackAndLaterLiar` ends in a fork without the wait.
`models/rollback.pml` finds that fork too, and none in 3.7 million states with it. On real processes the isolated gateway now
answers `UNKNOWN`; the tester's script took that for a failed set-up, so a copy accepts it. Two bounds of `NormalPathTests` on the
number of messages changed to the new exact counts.

**Cost.** One message delay for each block, and 8 messages from each follower instead of 2. With overlapping blocks, a follower's messages
rise from 1 to 8 for each block. Commits need links between followers,
as leader changes did before. `block_interval_percent` falls from 400 to 320, so that 5 message delays give the block interval
that 4 gave. [The measurements](correctness-costs.md) compare the commit path before and after.

**What remains.** A rolled-back replica that contradicts itself counts as faulty until it commits in a later epoch. The first
version of the model let it count as intact after any commit, and forked: under one faulty leader, rolled-back replicas could
add their prepare votes to a rival one after another. The replica itself can do nothing: its disk and its 4 answers are those of an intact replica
that missed the block while 2 members are down, and that one must vote. `RollbackContradictionTests` scripts both contradictions, each followed by a catch-up and a later second liar.

- A vote for a rival led to a fork through the next leader change. A replica now refuses a second, conflicting prepare certificate of one epoch, which
  costs nothing within the fault model, and that test passes. The documented bound is unchanged, since no model covers the rule with several rollbacks.
- A report below the forgotten certificate still does, and `dropsNoCommittedBlockForTheReportOfARolledBackReplica` is expected to fail. It passed when followers
  refused a first block below their own highest certificate. But 2 liars that report at once and then cast no vote could then fail each epoch until that certificate's holder led:
  a leader change took 9.5 s and 5 epochs instead of 0.3 s, and a faulty leader can hide up to 32 certificates to repeat that. That breaks progress within the fault model, so it was left out.

**A regression.** `FailoverScenarioTest.leavesSlowLinkButIgnoresDelayBetweenSites` then failed on one commit in 100, whose launch met an
unrelated block. Followers acknowledge a launch only once the blocks that they have executed are proven. Executing before the confirmations had
made that wait a message delay longer, so a lone small block is now executed after them. The leader also kept an existing proof back for a block
interval; a direct launch now releases it, as a read does. The test compares the maxima of two samples, so it still depends on the schedule.
