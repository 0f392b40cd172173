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

**A later fix** ends the manual step. At its start, a replica compares its log and its checkpoint with the signed restores. If one supersedes them, it archives the directory as `restore` does, and rejoins on an empty one.
That answers both objections: nothing is deleted, and no dropped checkpoint is offered. An unsigned restore still stops it, since giving that up needs the original directories.
`AbandonedRestoreIT.rejoinsFromAnOriginalDirectoryAfterTheAcceptance` replaces a test of the agreement layer alone, which owns no files.

**Cost.** The archive takes space until the operator deletes it. A replica that is running when it learns of the restore needs one restart.
