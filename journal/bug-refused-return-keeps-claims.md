# A refused update lost the return of its claims

**Found** by reading, and then shown in the simulator by exhausting the instance's block budget during `close()`. The standby never ran the queued commands, and they read `UNKNOWN`.

**Cause.** An instance forgets a claim's name when it builds the update that returns it. After a refusal it built a new update, which returned the cursor without the names.

**Fix.** It repeats the refused update. Keeping the names until a result arrives was rejected: they can add up to more than one update holds.

**Test.** `CommandClaimScenarioTest.handsOverItsQueuedCommandsAlthoughTheGroupRefusesTheirReturn`.
