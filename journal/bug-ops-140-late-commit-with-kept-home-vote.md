# ops/140: a format 2 commit that one restore left undecided applies in the next (open)

Found by a model-run tester of restores. Votes had proved a booking to the planner. The home's backup held its vote, and the participant's did not. The first restore left the decision undecided, and the vessel was booked again.
A second restore from the same backups got the history, applied the booking and ran its commands.

**Cause.** The home has lost no block of the commit, so `EarlierAcceptances.hasResumedWithout` is false, and no mark disables the reservation.
If only the participant gets the file, `LossSurvey.addCertificate` has the running home record the commit without asking whether a vote was voided.

**Open.** There was no time to try a fix. A file's commit should be superseded if an earlier resumption has lost one of its votes, and no report lists it as imported or voted.
`RepeatedRestoreTest.appliesNoLateCommitWhoseHomeHasKeptItsVote` is expected to fail.
