# Ordered reads deposed every leader during a backfill

**Found** by a model-run tester of the documented limits.

**Symptom.** With 2 replicas down and a third fetching history, repeated ordered reads of old history gave 37 epochs and 36 commits in 36 s.

**Cause.** Each leader admitted and proposed a read that the fifth voter could not execute.

**Fix.** Peers report their backfill boundary in their status. A replica refuses a batch with `UNAVAILABLE` unless it and 4 voting peers have the results that the batch reads; reads of newer results still commit.
The simulator no longer exempts a backfill from its fault budget: it injects 2 other faults while one runs, as it did before the backfill existed.

**Still open.** A read that 5 replicas could execute may be certified, after which one of them stops or, as a liar, withholds its commit vote. If the quorum then needs the backfilling replica,
the group waits for the backfill, which needs no commit. So the fault model still counts that replica. Refusing the read whenever any peer claims to lack history was rejected:
one liar could then block every ordered read of history, and a restore's import. Refusing only when exactly 5 replicas can execute it has the same flaw with one liar and one replica down.
The certified block cannot be dropped, since it may have committed. Its receipt covers the read's answer, so the fifth commit vote needs that history, or must sign a result that the replica has not computed.
Signing a receipt that 3 peers have signed would be safe for agreement, but reads and launches rely on a voter having executed what it voted for. That design was not built.

Fetching only the blocks that the read needs was examined from the code, and not built either. A block is checked once, before its parent may have run, and a missing row at execution stops the replica.
A page of history starts at the first version that is not pruned, so a block in between can move it. The set that stays sufficient is every block of the resource from the requested version up to the boundary,
which for a busy resource is most of the backfill. An exact set needs an execution that can wait for a row. So a fix is possible, with changes to the engine and to consensus.

**Test.** `CatchUpScenarioTest.keepsItsLeaderDuringRepeatedReadsThatNoQuorumCanExecute`. `commitsDuringABackfillBehindACertifiedReadOfMissingHistory` is expected to fail,
and `commitsAfterTheBackfillBehindACertifiedReadOfMissingHistory` shows that the stall ends.

**Cost.** A field in `PeerStatus`. Such a read fails at once with a retryable error.
