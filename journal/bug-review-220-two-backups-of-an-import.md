# An import is refused after two successive restores from backups of an unfinished import

Found by a model-run fixer: one more block before each acceptance made a seed of `RandomRestoreTest` fail. It is open, and was not run on real processes.

**Trigger.** A group is restored three times. The second and the third backup are each from the suspension of the restore before, and the external service has followed the second.
`accept-restore` fails with "an earlier run has imported commits that follow every reinstated result", and the group stays suspended.

**Probable cause.** `RestoreRequests.followsCompletion` compares a result's origin with the history of the last completed commit. The record also repeats a commit that the
first import completed, whose origin is an earlier history.

**Not tried.** Keeping the first such history instead. It needs a check that no result of that history can then be reinstated after a later completion.

**Test.** `RandomRestoreTest.resumesAfterTwoSuccessiveBackupsOfAnUnfinishedImport` is expected to fail.
