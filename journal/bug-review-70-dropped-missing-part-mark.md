# review/70: a second restore drops the mark of a missing part

Found by `RandomRestoreTest`. **Open.** A home and a participant are restored, and the participant resumes first. The
home's acceptance then imports a commit, and marks its part in the participant as missing. The participant is restored
again, from a backup between its resumption and that mark, and then has neither the part nor the mark.

**Effect.** The outcome stands, and the home's acceptance has reported the loss. `awaitApplied` still fails with
`EFFECTS_LOST`, because the outcome lists the part. A compensation fails with the retryable `UNAVAILABLE` each time,
where it should reverse the surviving parts. Only the missing mark is tested; these two errors follow from `BranchParts`
and `Compensator`. Reverse the surviving parts with an ordinary decision.

**Cause.** An acceptance looks for missing parts only among the commits whose timestamps are above the backup's clock.
This commit is older than the backup, and only its mark is newer.

**Fix.** None. It needs either an import of lost marks, or a check of every retained commit of the other groups.

**Test.** `RestoreLimitsTest.remembersAMissingPartThatAnotherGroupsAcceptanceHasMarked`, expected to fail.
`RandomRestoreTest` excused an absent mark in any participant once an earlier round had reported the decision. It now
excuses only a mark that another group's acceptance set in a block that a restore dropped, and 1,000 seeds pass.
