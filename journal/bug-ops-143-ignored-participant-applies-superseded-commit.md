# ops/143: a participant that was never restored applies a superseded commit (open)

Found by a model-run tester of restores. A participant was down with a reservation while its home resumed without the commit, and the vessel was booked again.
After a second restore of the home with the history, the participant applied the first booking too.

**Cause.** `LossImport.disableRemoteReservations` skips a group without a restore, and `Settlements.isSuperseded` honours a mark only in a restored group.

**Open.** There was no time to try a fix. `RepeatedRestoreTest.appliesNoSupersededCommitInAnIgnoredParticipant` is expected to fail.
