# A remainder with many final restorations timed out at every repetition

**Found by** a model-run tester, with log syncs of 10 ms. One decision acquired 255 leases, and another released them. After the first one's remainder, that of the second never finished.

**Cause.** Each restoration fails with `ORIGIN_COMPENSATED`, which no read shows, so each costs an attempt. A call has one timeout, and a repetition kept only the skips that a group checks again.

**Fix.** It also keeps those skips, since a compensated lease never returns.

**Test.** `CompensationScenarioTest.continuesARemainderThatHasTimedOut`.
