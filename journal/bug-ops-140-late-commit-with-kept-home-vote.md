# ops/140: a format 2 commit that one restore left undecided applies in the next

Found by a model-run tester of restores. Votes had proved a booking to the planner. The home's backup held its vote, and the participant's did not. The first restore left the decision undecided, and the vessel was booked again.
A second restore from the same backups got the history, applied the booking and ran its commands.

**Cause.** The home has lost no block of the commit, so `EarlierAcceptances.hasResumedWithout` is false, and no mark disables the reservation.
If only the participant gets the file, `LossSurvey.addCertificate` has the running home record the commit without asking whether a vote was voided.

The engine also ignored a mark on a home's own reservation, because the resumption settles it between the end of the suspension and the record of its timestamp.

**Fix.** A report lists the backup's reservations. `ResumedHistories.mayBeReleased` takes a commit by votes for released unless the reports show that its home had it after each resumption that lost a vote or the verdict.
The home's import, a participant's import and the completion in a running home all ask it. A mark disables the reservations that exist when it arrives.

**Test.** `RepeatedRestoreTest.appliesNoLateCommitWhoseHomeHasKeptItsVote` and `appliesNoPartOfAReleasedAttempt`. The oracle of `RandomRestoreTest` no longer exempts commits by votes.

**Cost.** If a resumed home derived the commit from kept votes, and neither the external service nor a report shows that, a later file's parts are named as missing.
