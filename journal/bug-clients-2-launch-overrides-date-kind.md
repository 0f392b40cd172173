# A commit by `branch_ids` used the launch's kind of date

Found by a model-run tester of clients and by a model-run tester that checked a record of requests (record/5). A commit with `today` after a
launch with the day charged a fee twice. The reverse returned yesterday's outcome for a decision that stayed undecided.

**Cause.** `DecisionId.equals` ignores `isDateImplicit`, so the registry returned a launch of the other kind, and its attempt took
the flag from that launch.

**Fix.** The registry prefers a launch of the same kind. With the other kind, the gateway commits that launch's branches under the
request's id. An outcome closes an explicit launch only if it is that decision's.

**Test.** `GatewayIT.commitsALaunchWithTheKindOfDateThatTheCommitHas`.

**Cost.** It launched the branches again, which caused [another bug](bug-api-93-other-date-kind-bypasses-launch.md).
