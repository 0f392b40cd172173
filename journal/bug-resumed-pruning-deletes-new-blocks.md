# `group resume-pruning` deleted blocks that were a minute old

Found by a model-run tester. In a group's first retention period, the clocks fell by over a day and returned. The operator resumed pruning as documented, and a compensation got `DATE_OUT_OF_RETENTION` 7 days early.

**Cause.** The backward jump restarts retention at the lower time. The next mark gets that time, and stands for every earlier block. The resumption confirmed the real time, by which the mark was past retention.

**Fix.** Under rules version 5, a resumption in that period discards the marks, so the blocks are kept for a full retention from then on.
Stamping the marks with the higher time would have kept the blocks for years if the first clock was the wrong one.

**Test.** `RetentionTest.keepsItsBlocksWhenPruningResumesAfterABackwardJumpInFirstRetentionPeriod`.
