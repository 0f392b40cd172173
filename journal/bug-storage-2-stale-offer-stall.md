# Offers kept the boundary of a finished backfill

**Found** by a model-run tester of storage.

**Symptom.** Two replicas finished their backfill in an idle group, two others stopped, and a fifth that was behind never caught up. The group had no quorum with 5 intact members.

**Cause.** An offer describes the view of the latest checkpoint, which still had the backfill boundary. The recipient counted 2 peers with the changes and 2 without, and needs 3 of either.

**Fix.** The flush that ends a backfill returns a view at the last stored checkpoint. It replaces the retained views that lack history, also the one with the same sequence.
An empty checkpoint at the durable sequence would have labelled newer rows with an older sequence.

**Test.** `CatchUpScenarioTest.servesChangesAfterABackfillInAnIdleGroup`.

**Cost.** None.
