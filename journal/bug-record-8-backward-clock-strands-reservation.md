# A backward clock step stranded a reservation (record/8)

**Found by** a model-run tester who checked a record of clients' requests.

**Symptom.** After a step back by an hour, every read of a reserved account failed for the 121 s of the test, although
all replicas were active.

**Cause.** That of [engine/2](bug-engine-2-idle-group-keeps-reservation.md): the group clock stands still until the next
block.

**Fix.** The replicas order that block.

**Test.** `ResolverScenarioTest.resolvesAReservationInAnIdleGroupAfterABackwardClockStep`.

**Cost.** See engine/2.
