# A past clock jump disabled the backlog (record/3)

**Found by** a model-run tester who checked a record of clients' requests.

**Symptom.** 98 of 160 credits committed behind a reservation in doubt, and the rest got `RESOURCE_EXHAUSTED`.

**Cause.** That of [engine/1](bug-engine-1-backlog-unused-after-clock-step.md): an age was measured on the hybrid clock.

**Fix.** The age also passes on the group clock.

**Test.** `CommitBacklogTest.commitsBeyondTheQuotaAfterAPastClockJump`.

**Cost.** See engine/1.
