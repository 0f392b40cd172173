# ops/143: a participant that was never restored applies a superseded commit

Found by a model-run tester of restores. A participant was down with a reservation while its home resumed without the commit, and the vessel was booked again.
After a second restore of the home with the history, the participant applied the first booking too.

**Cause.** `LossImport.disableRemoteReservations` skips a group without a restore, and `Settlements.isSuperseded` honours a mark only in a restored group.

**Fix.** The import marks every running participant, and a mark disables the reservations that exist when it arrives (rules version 3).
If a participant is ignored again, a superseded commit that only a file has is named and not imported.

**Test.** `RepeatedRestoreTest.appliesNoSupersededCommitInAnIgnoredParticipant` and `importsNoSupersededCommitWhileAParticipantIsUnreachable`.

**Cost.** In the second case the decision stays undecided, as the first acceptance left it.
