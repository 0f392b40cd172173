# The simulator's quiet phase waited for a coordinator that it had killed

Found in 2 of 50,000 simulator seeds, which reported `PROGRESS`.

**Cause.** A follow-up decision had started just before the quiet phase killed its coordinator. The phase then waited for every pending
decision before it restarted that coordinator. The system was not at fault.

**Fix.** The phase first waits for the pending decisions, under the same timeout. Seeds without one keep their schedule.

**Test.** `SimulationTest.finishesFollowUpsBeforeTheQuietPhase` has both seeds.

**Cost.** None.
