# The simulator's restore workload failed on a shed call

**Found by** simulator seed 41023104, one of 50,000 fresh seeds: an uncaught `RESOURCE_EXHAUSTED`.

**Cause.** This was a mistake of the driver. The group lost power at 3,726 ms, and no frame reached a coordinator afterwards. About 760 ms later, one client had
13 waiting commits and 23 unanswered launches, over twice its limit, and refused a new call. That refusal is [documented](../docs/client.md#overload) and retryable.
`Workload` expects it, and `RestoreWorkload` did not.

**Fix.** The restore workload's random operations use `Workload.runUnlessShed` too, and count shed calls. A refusal that is not retryable still fails the seed.
So does any refusal in `retryCommands` or of the last decision.

**Test.** `ClientPacingSeedTest.continuesARestoreWorkloadAfterAShedCall`.
