# restore/7: a replica with a dropped history waited without saying why

Found by a model-run tester of restores. One replica was restored from a backup whose last blocks a restore of the group
had dropped. It stayed `RECOVERING`, "catching up from sequence=32 to sequence=10".

**Cause.** No block of its peers extends its state, and nothing compared its committed block with the restart boundaries
that it learned.

**Fix.** `Recovery` makes that comparison, names the cause in the log, `/readyz` and `cluster status`, and asks for an
empty data directory. The replica does not rejoin by itself: a snapshot at a lower sequence would leave it offering
dropped checkpoints, and its disk may be the only copy of the dropped blocks.
The test also showed that an old disk with such blocks could become active before the new history had a commit. It no
longer does.

**Test.** `GroupRestartTests.asksForAnEmptyDiskIfItsCommitsAreFromTheDroppedHistory`. The original script expects
`ACTIVE` without an operator. Its replacement expects the cause, empties the directory, and then expects `ACTIVE`.

**Cost.** The operator must empty the directory.

**Open.** `GroupRestartTests.rejoinsWithCommitsFromTheDroppedHistory` requires a rejoin without the operator, and is expected to fail.
