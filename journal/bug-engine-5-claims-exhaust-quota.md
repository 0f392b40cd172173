# Claims used up the quota of healthy decisions (engine/5)

**Found by** a model-run tester of the engine.

**Symptom.** While 70 large decisions waited for a reservation in doubt, their coordinator's commits between healthy
groups got `RESOURCE_EXHAUSTED`.

**Cause.** Claims and reservations had one limit. A claim that does not fit is dropped, but those that fit could fill
all of it.

**Fix.** Under rules version 3 claims take at most half of a coordinator's limit for reservations, and half of the
group's. A coordinator's only claim is exempt, so that the largest decision can claim too. The claims behind a
reservation in doubt also [end after 10 s](bug-engine-3-claim-spreads-outage.md).

**Test.** `AdmissionTest.limitsClaimsToHalfOfTheQuota`.

**Cost.** Half as many blocked decisions of one coordinator are protected from younger rivals.
