# ops/122: overlapping acceptances each left a missing part to the other

Found by a model-run tester of restores. A home and a participant were accepted at the same time. A late commit's part in the participant was neither applied, named nor marked.

**Cause.** An acceptance leaves work to that of each suspended group, and so assumes that the other one starts later.

**Fix.** `accept-restore` holds `D/restore.lock`, and waits for it. Before its import and before its last step, it exits with 1 if the membership log has gained the resumption of a group that it took for suspended.
That covers commands in separate directories, since the log orders their resumptions.

**Test.** `RepeatedRestoreTest.repeatsAnAcceptanceDuringWhichAnotherGroupHasResumed`, `appliesNoPartOfACommitThatItsHomeHasResumedWithoutDuringTheSurvey`, and a step of `RestoreIT` for the lock.

**Cost.** The acceptances of several groups take the sum of their times.

**Second fix.** Two commands in separate directories could still import at the same time. If only the participant's had a commit's file, it applied a part of a decision that the home left undecided.
The replicas' membership lock cannot exclude that, because it ends with any connection that closes. Each acceptance now logs the start of its import, and exits with 1 while a group with an earlier entry is suspended.
`RepeatedRestoreTest.resumesNoHomeDuringTheImportOfAParticipant` and `endsOverlappingImportsInTheOrderOfTheLog` show it.
That costs one more membership change per acceptance, and an interrupted acceptance must be finished before another group's.
