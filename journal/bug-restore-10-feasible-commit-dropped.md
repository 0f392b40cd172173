# restore/10: a released reservation blocked an imported commit

Found by a model-run tester of restores. A booking from a history was reported as `BLOCKED` and lost, because the backup
held the reservation of an attempt that had lost.

**Cause.** The restored home settled its own attempts only at the resumption, after the import.

**Fix.** Before it commits parts again, the import finds the verdict of each reservation: from the imported outcome,
from the participants' votes, or from the other home. It ends the losers, and settles the winners in commit order among
the parts, since a part can depend on one. Admitting `BLOCKED` was rejected: the blocker may be a winner.

**Test.** `RestoreAcceptanceTest.importsACommitThatALosingReservationOfTheBackupWouldBlock` and
`importsACommitThatDependsOnAWinningReservationOfTheBackup`. `RandomRestoreTest` expects no loss if a history has every
commit.

**Cost.** Two new steps, and a request to each awaited group for each reservation. A verdict that needs a suspended or
ignored group stays unknown, and what it blocks is reported as missing.

**Open.** `ImportLimitsTest.importsACommitBehindALosingReservationOfASuspendedHome` shows that, and is expected to fail. If that home is accepted first, the commit is imported.
