# A lookup that raced pruning made the commits of its batch time out

Found by a model-run tester. A decision was pruned between a lookup's read and its request for the certificate. Unrelated commits of the same gateway got `UNKNOWN`.

**Cause.** The home answered with the release `OUT_OF_RETENTION`. The client did not accept that as an answer, and so rejected the reply to the whole batch.

**Fix.** The lookup accepts that release, and fails with `DATE_OUT_OF_RETENTION`.

**Test.** `RetentionScenarioTest.refusesALookupWhoseDecisionIsPrunedBeforeItsCertificate`.
