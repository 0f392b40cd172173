# A commit from clocks that were ahead could not be compensated

Found by a model-run tester. The clocks of a group and a gateway were 30 days ahead while a planner committed. After they returned, the compensation got `DATE_OUT_OF_RETENTION` for 23 days.

**Cause.** A compensation has its original's date, and the highest accepted date had fallen below it.

**Fix.** Under rules version 5, a compensation's ceiling follows the hybrid clock, which never falls and has passed the original's timestamp. `GroupState.acceptsDate` decides that for `Commit`, `Reserve`, `Abort` and `Resolve`.
My first fix exempted a compensation whose original the group has a row for. That missed a group that got the part's zone by a move, which has the source's clock but no row.

**Tests.** `RetentionTest.compensatesACommitOfADateAboveTheCeilingAfterTheClocksHaveReturned`, `ZoneMoveTest.reservesACompensationInTheTargetForADateFromClocksThatWereAhead`.
