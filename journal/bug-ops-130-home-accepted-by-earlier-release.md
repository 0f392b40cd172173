# ops/130: a participant applied a commit that its home had resumed without under an earlier release

Found by a model-run tester of restores, in the fix of [ops/125](bug-ops-123-acceptance-of-earlier-release.md). The participant was accepted before its suspended home, with a late history.

**Cause.** Only the restored group's own acceptances by an earlier release counted as resumptions.

**Fix.** Those of every group count, from their reports or from the record of a suspended group.

**Test.** `RepeatedRestoreTest.appliesNoPartOfACommitThatItsHomeResumedWithoutUnderAnEarlierRelease`.

**Cost.** A format 2 commit whose vote such an acceptance lost is left to its suspended home, which can name the part as missing.
