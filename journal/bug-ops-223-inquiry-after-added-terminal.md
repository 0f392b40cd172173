# A recovery's inquiry depended on when a replica had started

**How it showed.** Found by a model-run tester. After `terminal add`, a running group refused the acceptance's inquiry about an attempt of that terminal. A replica that had restarted since then answered it, so their results differed.

**Cause.** The step parsed the attempt with the cluster file from the start of the process.

**Fix.** It uses the replicated configuration. That applies under every rules version, since the earlier result was not a function of the blocks.

**Test.** `RecoveryPlanTest.resolvesAnAttemptOfATerminalThatWasAddedSinceTheGroupStarted`.
