# An idle group kept its reservation after a backward clock step (engine/2)

**Found by** a model-run tester of the engine.

**Symptom.** After its clocks stepped back by 10 minutes, an idle group never asked the home about a reservation, and
reads of the resource failed.

**Cause.** Only a block raises the group clock's offset after a backward step. Without one the clock stood still, so the
reservation never became old enough to resolve, or to appear in the status.

**Fix.** While a group has a reservation, each replica whose wall clock has stepped back orders an `AdvanceClock`
request once a second. The first such block restarts the clock for the resolver, the timestamp limits and the status
alike.

**Test.** `ResolverScenarioTest.resolvesAReservationInAnIdleGroupAfterABackwardClockStep`.

**Cost.** A replica whose clock alone is far behind adds one request a second while its group has reservations.
