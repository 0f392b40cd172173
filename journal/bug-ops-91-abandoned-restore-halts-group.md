# ops/91: one replica of an abandoned restore halted the group

Found by a model-run tester of the operator's tools, and by a model-run fixer of ops/80. A restore was given up as docs/restore.md and the replica's error advised:
the original directories were put back, and the `.restart-epoch` files deleted. One host then started on its restored directory, and the group never committed again.

**Cause.** That procedure rolls all 7 disks back behind their votes in the restart epoch. Any holder of the restored group's proof can show the replicas those votes,
and `Recovery` rightly marks them as rolled back. An original directory cannot tell a restore that was given up from one that was accepted while it was away.

**Fix.** Giving up always takes a second restore, from a backup of the original directories. Its restart boundary drops the first restore's proofs.
A replica already refused its original directory; the error now says to keep the file, and the page has no other procedure. No release had documented the deletion.

| rejected on paper | why |
| --- | --- |
| Ignore the proofs of a much higher epoch unless 3 peers are in it. | 5 old directories would then continue a lost history beside 2 replicas that prove its end. |
| Ignore them unless the membership log has that restart epoch. | A restore that a release before 0.2.0 accepted is not in the log, and a replica's log can be behind. |
| A marker or a signed change that cancels the restart epoch. | It needs a new command, and an exception in every check of an epoch or a vote. |

**Tests.** `BackupsTest.refusesADirectoryFromBeforeTheLastRestart` checks the advice. `AbandonedRestoreIT.resumesAfterASecondRestoreWhileTwoReplicasKeepTheFirst` runs the procedure.
The tester's script deletes the files, and still halts the group. A copy that restores again kept all 21 commits and committed, with 2 replicas that started on the first restore's directories
before or after the acceptance. After the halt, `backup --allow-lost-votes` and a restore also kept every commit.

**A limit of the fault model.** Original directories that run without the file still halt at one restored replica: `GroupRestartTests.commitsOnTheOriginalDisksBesideOneRestoredReplica` is expected to fail.
It ends with 5 marked replicas in the restart epoch, and its control commits. A second model-run fixer found no small sound fix. It considered ignoring the proofs of a restore that has no operator signature.
The epoch certificate and the prepare votes carry no receipt, so the originals would still enter the restart epoch, and sign in it a second time without their first votes.
The first blocks of an accepted restore are unsigned too. The mark is what keeps these disks from contradicting their votes, so the halt is the safe result, and a second restore ends it.
A third model-run fixer considered a restored replica that stays silent towards older disks. The 6 originals would then commit, but their input is the same if the restore was accepted
on other hosts while that replica was down. They would continue a lost history in a case that now stops.

**Cost.** Giving up takes a backup, a restore and an acceptance. Nothing stops an operator who deletes the files, or original directories on hosts that lack them.
