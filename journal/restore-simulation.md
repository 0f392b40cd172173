# Checking restores with a model and the simulator

**Problem.** Testers broke the import five times. Its random test ran engines without consensus, clients, consumers or restarts.

**The model.** `restore_plan.pml` is separate from `parallel_votes.pml`: one attempt and one candidate leave room for two restores of any groups
(623,701 states, 5 s). Its first version failed twice.

- A suspended home counted the decline of a participant that had lost its part, and released a commit that a third group had applied.
  That is now the variant `RELEASE_WHILE_SUSPENDED`.
- The property was too strong. An outcome that only a running home holds is in no plan, so a later restore of that home may lose it.

**The simulator.**

| option | result |
| --- | --- |
| Teach `CommittedState` and the client checks about lost blocks. | Not built: nearly every check assumes one growing chain, and the exceptions would weaken the other seeds. |
| Compare the cluster with the plan. | Not built: it repeats the plan's mistakes. |
| **An oracle over blocks and sources, with a workload whose effects are all different.** | It recognizes an effect under any decision, so it needs no repair id. Chosen. |

500 restore seeds took 112 s on 12 shared cores, far more than other seeds, so only one seed in 20 has restores.

**What failed.** The first seeds found [a replica that could not load its state](bug-redo-log-after-a-restore.md). Two other failures were the harness's own.
It checked for missing parts while the block that applied one had no commit proof yet, and it replaced an honest key beside two liars.

**The first failures.** 3 of the first 2,000 restore seeds failed. Seeds 6044 and 30604 found [a lost commit](bug-restore-recorded-votes.md). Seed 19064 was the oracle's error.
It took the group's whole chain at the time of the backup, although the replica that was copied lagged by a block. The first new block cut that chain, but a second group that
restarted at the same instant had it checked before. The oracle now cuts it at the kept sequence, so it drops only blocks that the restore has dropped, and every check remains.

Seed 52064, the one failure in about 1,270 later restore seeds, was the oracle's error too. A plan reinstated a block from the record. The external service was then lost, and the group restarted from the same old backup
without that certificate. No source had the outcome, yet the oracle expected a third plan to import the late certificate, because it counted a reinstated block as surviving forever.
Such a block now counts as dropped if the backup and the record both end before the history that reinstated it. An outcome that any source of that plan has is still required.
