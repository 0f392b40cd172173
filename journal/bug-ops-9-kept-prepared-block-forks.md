# ops/9: the proof of a replaced block was called unreachable

Found by a model-run tester of the operator's tools. A backup of a deposed leader was restored with
`--keep-prepared-blocks`. The acceptance called the external service unreachable and advised `--ignore-unreachable`,
with which the group forked.

**Cause.** Every failure to read a holder was reported alike, also a certified block that contradicts the cut.
Certificates at or below the cut were not compared at all.

**Fix.** A record that does not continue the last kept block is a conflict, and so is a receipt at or below the cut with
a higher epoch than that block's, since only a later leader can replace a block. The report says to restore again
without the prepared blocks, and no option overrides it.

**Test.** `RestoreAcceptanceTest.neverResumesWithABlockThatTheGroupHasReplaced`.

**Cost.** One more page is read. A certificate above the cut cannot show the conflict by itself. The
suspended group has already certified the kept block, so a process that holds the rival receipt can raise the fork
alarm before the acceptance. The rerun of the script ended that way, with `GROUP_DISTRUSTED`.

**Still open.** `RestoreLimitsTest.raisesNoForkAlarmBeforeTheAcceptanceOfAReplacedBlock` shows that alarm, and is
expected to fail. The two receipts do conflict, so a fix must keep the group from certifying the block.
