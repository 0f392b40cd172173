# A commit from clocks that were ahead could not be compensated

Found by a model-run tester. The clocks of a group and a gateway were 30 days ahead while a planner committed. After they returned, the compensation got `DATE_OUT_OF_RETENTION` for 23 days.

**Cause.** A compensation has its original's date, and the highest accepted date had fallen below it.

**Fix.** Under rules version 5, that ceiling does not apply to the compensation of a commit that the group has. `DecisionIndex.acceptsDate` decides that for `Commit`, `Reserve`, `Abort` and `Resolve`.
The ceiling bounds how long a new row lives, and such a compensation shares its original's row. A group that got the part's zone by a move has no such row, and still refuses.

**Test.** `RetentionTest.compensatesACommitOfADateAboveTheCeilingAfterTheClocksHaveReturned`.
