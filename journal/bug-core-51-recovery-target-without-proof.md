# A restarted replica waits for a commit whose proof is lost (open)

Found in 1 of 50,000 simulator seeds (1032177 on `570cab4f`), and not yet tried on real processes. Replica 6 restarted with an intact disk
after its key was replaced. Replicas 1 and 2 then lost their disks. Replica 6 stayed at "catching up from sequence=7 to sequence=9", although no replica
had committed past 7 and block 10 was certified. It sent no report, so no epoch had a quorum, until the run ended 60 s after the last fault.

**Probable cause.** `Recovery.checkCommitProof` keeps only the rank of a peer's proof as its target. If the peers that have that proof lose
their disks before the replica has fetched the blocks, only a new commit reaches the target, and that needs the replica's vote.

**Not fixed.** No fix has been tried. The replica could keep the proof, and apply it once it has the certified blocks.

**Test.** `SimulationTest.commitsWhileARestartedReplicaCatchesUpBesideTwoWipedOnes` runs that seed, and is expected to fail.
