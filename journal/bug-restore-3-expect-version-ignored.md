# restore/3: an import ignored `expect_version`

Found by a model-run tester of restores. A payout from a history expected version 2 of an account whose deposit was
lost. It was applied to version 1, and its command ran.

**Cause.** `CommitImport` passed only a part's writes to admission.

**Fix.** Under rules version 3, a resource that the import writes must have the expected version, counting queued
commits. Any other must have reached it, since later reinstated results may have passed it. A refused part is reported
as missing.

**Test.** `RestoreTest.refusesACommitWhoseExpectedVersionNoHolderHas` and
`commitsAPartWhoseExpectedVersionALaterResultHasPassed`.

**Cost.** None.
