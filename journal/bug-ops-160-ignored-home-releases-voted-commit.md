# ops/160: an ignored home releases a format 2 commit whose part was imported (open)

Found by a model-run tester of restores. A home went down between its vote and its verdict. A participant was restored, and imported its part with `--ignore-unreachable`.
The returning home released the attempt, nothing named the decision, and a retry applied the part again.

**Cause.** The participant has lost its vote, so it declines the home's request for it.

**Partial fix.** A repeated acceptance completes the commit if the home still awaits the votes, and otherwise names it:
`RepeatedRestoreTest.completesACommitWhoseVotesAnIgnoredHomeStillAwaits` and `namesACommitThatAnIgnoredHomeHasReleased`.

**Open.** The home normally asks first. The participant could withhold its answer while it has an applied part. That was not implemented: it blocks the home's resources until the operator repeats the acceptance,
and for good if the part belongs to another branch. `RepeatedRestoreTest.keepsACommitWhoseIgnoredHomeAsksForTheLostVote` is expected to fail.
