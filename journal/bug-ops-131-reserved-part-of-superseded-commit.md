# ops/131: a participant applied the reserved part of a superseded commit

Found by a model-run tester of restores. A home had resumed without a booking, which was replaced. After a second restore of both groups, a late history committed the reservation in the participant's backup.

**Cause.** The home took a running participant's reservation for a present part. A participant that was accepted after the home consulted the reports only for commit timestamps above its backup's clock.

**Fix.** The home marks each running, restored participant before it imports a superseded commit. A participant treats a part that its backup has only reserved as absent, whatever its timestamp.

**Test.** `RepeatedRestoreTest.appliesNoReservedPartOfASupersededCommit`.

**Cost.** One step for each such part, and one more inspection.
