# A faulty follower slows its group with old proofs (open)

Found by a model-run tester of the core. A program with one follower's key forwarded 30 batches a second, each with 256 distinct old
proofs of another group. The commit p50 rose from about 20 ms to over 1 s, or to 0.8 s if each batch's last proof was invalid.
No commit failed, and no epoch changed.

**Cause.** `SubmitService.admitBatch` verifies every proof on the event loop, and an invalid one costs its sender nothing.
Valid ones are ordered, so each follower verifies up to 1,024 in a block.

**Attempt.** It had three parts, and changed no validation of blocks:

- Admission refuses a batch with several proofs. An honest replica's batch has at most one.
- A block takes at most 16 proofs from one member's queue. That queue fills, and then refuses before any verification.
- A token bucket limits each source's invalid proofs to 64 a second, with a burst of 256. One for valid proofs looks unsound:
  faulty members of other groups can make honest followers forward proofs, and a leader that dropped those would be deposed.

The four tests of `ProofReplayScenarioTest` passed with it. It was not merged, because time ran out before the simulator's seeds, the other
scenario tests and a run on real processes. Its risk is that a deferred batch of an honest follower counts against an honest leader.
It also does not limit the proofs that a faulty member of another group sends to the leader.

**Test.** Three tests of `ProofReplayScenarioTest` are expected to fail: 256 proofs in a batch, single valid proofs and single invalid ones.
They count proofs, and measure no latency. The fourth passes, and checks that replayed proofs which honest followers forward depose no leader.
