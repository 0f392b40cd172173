# A faulty follower slowed its group with old proofs

Found by a model-run tester of the core. A program with one follower's key forwarded 30 batches a second, each with 256 distinct old
proofs of another group. The commit p50 rose from about 20 ms to over 1 s, or to 0.8 s if each batch's last proof was invalid.
No commit failed, and no epoch changed.

**Cause.** `SubmitService.admitBatch` verified every proof on the event loop, and an invalid one cost its sender nothing.
Valid ones were ordered, so each follower verified up to 1,024 in a block. Watermark reports had the same flaw: execution verifies them outside the block's budget.

**First attempt.** A block took at most 16 proofs from one member's queue. It was not merged, because an honest follower could forward and time more than that, and so depose an honest leader.

**Fix.** An honest follower now stays below what the leader accepts, as it already did for bytes. The validation of blocks is unchanged.

- A follower forwards a proof only while fewer than 8 are uncommitted, from its sources in turn. It times only what it has forwarded.
- A replica queues 16 proofs of a peer in one epoch, and refuses further ones before any verification.
- It refuses a peer's batch with more than 2 proofs. The resolver's batch has at most the results and one watermark, even if a liar repeats the watermark.
- A token bucket limits each peer's invalid proofs to 64 a second, with a burst of 256.

**Tests.** The three expected failures of `ProofReplayScenarioTest` pass unchanged. Each of these failed without its part of the fix: `verifiesNoWatermarkOfABatchThatHasSeveral`, `ordersAnHonestFollowersProofsWithoutAResend`,
`RequestForwarderTest.forwardsALimitedNumberOfProofsFromTheSourcesInTurn` and `RetentionScenarioTest.ordersOneWatermarkOfAReplyThatRepeatsIt`. They count proofs, and measure no latency. The tester's program is lost, so it was not rerun.

**Cost.** A follower forwards about 8 proofs in each round of agreement, so a burst that only followers receive is ordered later.

## A member of another group

A faulty member of another group could still send its own group's old proofs to the leader, which ordered them all, up to 1,024 in a block.
The same limit would drop an honest leader's verdicts after any short stall, because their sender gets no acknowledgement and so cannot stay below it.
Queuing the excess and taking 32 in each block was rejected on paper. An honest leader sends one proof for each of its blocks, so its queue would overflow in any group whose blocks take 32 times as long, as on slow disks. The leader would also still verify each proof on arrival.

A limit of 32 queued proofs for each such sender was tried. The expected failure then passes, as does the rest of its class. It was not merged: it drops honest verdicts during a stall,
which each cost 500 ms and a `Resolve`, and that was not measured under load. The leader still verified every proof.

**Fix.** `BlockProofBudget` queues the excess, and lets the share grow with the block's wait, which removes the objection above. A block takes 32 proofs from each source outside the group,
and more while it has fewer in all than the milliseconds that it has waited since the previous block. So senders that together stay below 1,000 proofs a second keep up with blocks of any duration.
That allowance is shared: if each faulty sender had its own, a few of them could add more than a millisecond of verification for each millisecond, and each block would be slower than the last.
Only the leader's selection changes, so no protocol version is needed. A follower's queue is exempt, because the follower times it.

**Tests.** `limitsTheProofsOfAnotherGroupsMemberInABlock` passes unchanged. `ordersEveryProofOfABurstBeyondTheBlockBudget` shows that nothing is dropped, and `RequestPoolTest` covers slow blocks and other senders. None measures latency.

**What remains.** The receiver still verifies each proof on arrival, as it does the signature of any member's batch.
