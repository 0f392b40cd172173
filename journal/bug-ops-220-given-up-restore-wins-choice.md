# A restore that was given up won the choice of the backup

**How it showed.** Found by a model-run tester. 5 hosts put their original directories back, and 2 kept those of the unaccepted restore. `restore` chose one of the 2,
said that it held every certified commit, and lost 4 commits that 5 inputs had.

**Cause.** `RestartChoice` ranked by epoch, and a restart epoch exceeds every original one. It also counted the replicas of both histories as survivors.

**Fix.** A log whose highest commit proof declares an unsigned restore ranks at that restore point, and only the highest history takes part, also in `backup`. If that is the unaccepted restore, the command names its restore point.
A restored directory without a commit proof in its restart epoch is no intact survivor. Its log cannot show that, since a key replacement enters an epoch by the same record, so `backup --final` reads the restart marker.

**Test.** `RestartChoiceTest`, and `BackupsTest.countsNoRestoredDirectoryAsASurvivorBeforeItsFirstCommit`.
