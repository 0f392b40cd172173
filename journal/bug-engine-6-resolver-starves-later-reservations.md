# Attempts in doubt starved later reservations (engine/6)

**Found by** a model-run tester of the engine.

**Symptom.** With 448 attempts in doubt for a paused third group, a dead coordinator's reservation between two healthy
groups was still there after 40 s.

**Cause.** `Resolver` sent only the 256 oldest requests for each group, and listed only the 2,048 oldest reservations. A
home cannot answer for a bound attempt, so the same ones stayed first.

**Fix.** It lists every reservation, and sends a random sample if they do not fit in one batch. A cursor was rejected:
its period can equal that of the rotation through the home's replicas, so that some requests always reach a liar.

**Test.** `ResolverScenarioTest.resolvesAReservationBehindMoreThanOneBatchOfAttemptsInDoubt`.

**Cost.** Each round, four times a second, visits all reservations that are old enough to resolve. The quotas bound
them.
