# restore/5: the search of another group skipped reinstated parts

Found by a model-run tester of restores. After two groups were restored from 0.1.0 backups, 959 of 1,200 applied fees
were undecided, and a rival branch committed.

**Cause.** `GroupScanner` found its start by a binary search over commit timestamps. A reconstructed outcome has the
current block's numbers and an old timestamp, so the search took everything before it for older than the backup.

**Fix.** There is no search: every retained block is read. Excluding reconstructed outcomes would have repaired this
case, but the search had failed in three ways, and a wrong start is silent.

**Test.** `RestoreAcceptanceTest.findsThePartsThatPrecedeAnotherGroupsReconstructedOutcomes`, and `RandomRestoreTest`
with records in the format of 0.1.0. A review put the binary search back, and both passed. The first now appends 300
blocks, so that the search starts among the reconstructed outcomes, and fails with it. The second's 120 seeds do not.

**Cost.** The time of `accept-restore`, and of `audit` on a suspended group, grows with the other groups' retained
history, and the group is suspended meanwhile.
Beside one group with 2,812 blocks and 414,411 effects, the whole command took 3.3 s in one run, on 10 shared cores. A
week of history under load was not measured.
