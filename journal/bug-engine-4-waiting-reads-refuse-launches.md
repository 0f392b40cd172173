# Waiting reads made a healthy group refuse launches (engine/4)

**Found by** a model-run tester of the engine.

**Symptom.** While reads waited for a reservation in doubt, 4 of 60 unrelated commits got `RESOURCE_EXHAUSTED`.

**Cause.** Reads and launches shared one capacity at the read barrier, and each repetition of a read added a waiter.

**Fix.** Reads have their own capacity. A repetition on the same connection only restarts the timeout of the first
waiter, which keeps its earlier barrier.

**Test.** `ResolverScenarioTest.keepsOneWaiterForARepeatedRead` and
`admitsLaunchesWhileWaitingReadsExhaustTheirCapacity`.

**Cost.** The heap budget grows by 21 MiB, to all that the default heap has.
