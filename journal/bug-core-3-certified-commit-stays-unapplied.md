# A certified commit stayed unapplied behind attempts in doubt (core/3)

**Found by** a model-run tester of the core.

**Symptom.** With 448 attempts in doubt for a paused third group, a participant that had restarted never learned the
verdict of a certified commit, and reads of its berth failed.

**Cause.** That of [engine/6](bug-engine-6-resolver-starves-later-reservations.md): every round sent the same 256
requests.

**Fix.** Each round sends a random sample of all reservations, also the rounds of a new leader.

**Test.** `ResolverScenarioTest.resolvesAReservationBehindMoreThanOneBatchOfAttemptsInDoubt`.

**Cost.** See engine/6.
