# A restarted replica waited for a commit whose proof was lost

Found in 1 of 50,000 simulator seeds (1032177 on `570cab4f`), and not tried on real processes. Replica 6 restarted with an intact disk, and
replica 1 answered it with the proof of block 9, which no other replica had. Replicas 1 and 2 then lost their disks. Replica 6 stayed at
"catching up from sequence=7 to sequence=9" and sent no report, so no epoch had a quorum.

**Cause.** `Recovery` kept only the proof's rank as its target, and the proof had arrived before its block. Only a new commit could reach
the target, and that needed the replica's vote.

**Fix.** A recovering replica keeps that proof, and applies it once its chain has the block. The seed's trace is unchanged up to that step.

**Test.** `SimulationTest.commitsWhileARestartedReplicaCatchesUpBesideTwoWipedOnes` runs the seed.

**Cost.** None.
