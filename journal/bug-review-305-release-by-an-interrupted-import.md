# review/305: an interrupted import releases no reservation of another group (no bug)

A model-run tester of the operator's tools read that an import can release an attempt which the lost blocks had committed. If a participant acted on that release, and the remedy of ops/81
then kept the commit, its part would be missing.

**Why it is no bug.** The import does release such an attempt, if a participant that has forgotten it declines. That step changes only the suspended home's state, and has no verdict as its result.
The home refuses `Resolve` until it resumes, and the participant that still holds a reservation counts no declined vote. The second restore discards the release.
A `Resolve` that the import sends to a running home gets that home's own verdict, which holds for either backup.

**Test.** `SecondRestoreTest.appliesTheWinnerOfAnAttemptThatAnInterruptedImportHasReleased` builds that release on real engines, and finds both parts after the second restore. The code is unchanged.
