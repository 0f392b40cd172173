# One busy crane stalled the others, and `close()` dropped its queued commands

Found by a model-run tester, on real processes.

- **How it showed:** 64 commands behind a blocked handler stopped the whole group. A `close()` beside 8 commands of 8 s delayed an idle crane by 35 s, and left commands `UNKNOWN` that had never started.
- **Cause:** the claims were a prefix of the stream, and could not be given back.
- **Fix:** from protocol version 5 the state also has the first unclaimed command of each resource. The instance divides its claims evenly among the resources, and returns all unstarted ones when it closes.
- **Limit:** the queue holds 4,096 commands, so that many on blocked resources still stall the group. `close()` delays other resources until the running handlers return.
- **Tests:** `CommandClaimScenarioTest.runsOtherCranesBesideTheBacklogOfABlockedOne`, `handsItsQueuedCommandsToTheStandbyWhenItIsClosed` and `neverStartsReturnedCommand`.
