# An abort that took effect could be reported as refused

**Found by** reading the Java client for [inconclusive attempts](inconclusive-attempts.md). It was not shown on processes.

**Cause.** The client repeats a batch whose reply is lost. If the grant is withdrawn between two copies, the first aborts the decision and the second gets a certified `PERMISSION_DENIED`. Commits already handled this.

**Fix.** That refusal makes an abort `Unknown`. A client that knows of the withdrawal still refuses the call at once.

**Test.** `CommitTest.reportsUnknownWhenAWithdrawnGrantHidesTheOutcomeOfAnAbort`.
