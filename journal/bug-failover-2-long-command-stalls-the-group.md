# One long command stopped its group's other commands

**Found** by a model-run tester.

**Symptom.** While one command ran, the executor started only 4,096 later ones, on any resource.

**Cause.** The long command held the finished cursor back, and the queue kept every entry above that cursor, so the stream paused.

**Fix.** A full queue drops its finished entries.

**Limit.** A claim is one cursor, so it cannot pass the commands that wait for a blocked resource without claiming them. Claiming more would turn more into `UNKNOWN` at a crash, so `maxClaimedCommands` still applies.
The executor now reports that stall.

**Tests.** `ConsumerFailoverScenarioTest.runsMoreCommandsThanItsQueueHoldsBesideALongOne` and `reportsAStallWhileEveryClaimWaitsForALongCommand`.
