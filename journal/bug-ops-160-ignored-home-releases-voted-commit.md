# ops/160: an ignored home releases a format 2 commit whose part was imported (open)

Found by a model-run tester of restores. A home went down between its vote and its verdict. A participant was restored, and imported its part with `--ignore-unreachable`.
The returning home released the attempt, nothing named the decision, and a retry applied the part again.

**Cause.** The participant has lost its vote, so it declines the home's request for it.

**Partial fix.** A repeated acceptance completes the commit if the home still awaits the votes, and otherwise names it:
`RepeatedRestoreTest.completesACommitWhoseVotesAnIgnoredHomeStillAwaits` and `namesACommitThatAnIgnoredHomeHasReleased`.

**Tried.** In a prototype, a restored participant refused to decline an attempt from before its restart epoch while it had an applied part of the decision. On in-process engines the home then waited, and the repeated acceptance committed the decision.
`RestoreTest`, `RestoreAcceptanceTest`, `RepeatedRestoreTest`, `ImportLimitsTest` and 20 seeds of `RandomRestoreTest` showed no new failure.
It was not kept. The home's resources stayed reserved until that repetition. By the code, nothing ends the wait if the applied part belongs to another attempt's branch; one test of that case did not block, and so left it unconfirmed.
A fix should also compare the applied branch with the attempt's, and needs a run on real processes.

**Open.** The home normally asks before the acceptance is repeated. `RepeatedRestoreTest.keepsACommitWhoseIgnoredHomeAsksForTheLostVote` is expected to fail.
