# A restore ended every consumer that was added after the backup

**Found** by a model-run tester.

**Symptom.** The subscription, or the whole executor, ended with the final `PERMISSION_DENIED` when the restored replicas started.

**Cause.** `StreamService` judged by the backup's configuration until the group had ordered the membership log again, although the process knew the change.

**Fix.** A replica whose known log admits the reader answers `UNAVAILABLE` until the group has ordered it.

**Test.** `StreamServiceTest.deniesNoReaderWhoseGrantTheGroupHasYetToOrder`.
