# A retry committed again after `group resume-pruning`

Found by a model-run fixer, by reading, as the remainder of [an earlier bug](bug-resumed-pruning-deletes-new-blocks.md). A group's clocks are far behind from its first block on, and are then corrected.
The resumption put the last minute's decisions past retention, so a retry with an implicit date did not find them.

**Cause.** A resumption took the whole step as time that had passed. A group cannot tell an outage from clocks that were behind.

**Fix.** Under rules version 5 the step is recorded, and left out of every age until one retention has passed after it. The date floor still only rises, so watermarks stay valid.
This replaces the earlier fix, which covered only a backward jump in the first retention period, and its separate floor for searches.

Rejected on paper: restarting the first period lets the floor fall below a certified watermark. One sum of all steps grows without a bound in a group that is idle every weekend.
Counting the pause itself as time that has passed is wrong if the clocks are corrected in two steps.

**Test.** `RetentionTest.findsACommitOfClocksThatWereBehindFromTheFirstBlockForOneRetention`. `pausesPruningAfterForwardJumpUntilOperatorResumes` required pruning at the resumption. It still does under version 4, and requires it exactly one retention later under version 5.

**Cost.** A resumption frees no space at once. The data from before a real outage stays for as much longer as the outage lasted, during which nothing was stored.
