# Over a quota, the retry of a committed decision was refused after midnight

Found by a model in a review of [the same fault on low disks](bug-api-76-low-disk-refuses-retry-after-midnight.md). The retry got `RESOURCE_EXHAUSTED`.

**Cause.** After a participant declines, the client sends `Resolve`, which searches no other date. The home also checks its block budget and the attempt's validity before that search.

**Fix.** With an implicit date, the client reads the outcome before `QUOTA_EXCEEDED` or `INVALID_ATTEMPT` ends the call.

**Test.** `ImplicitDateScenarioTest.returnsTheFirstDecisionWhileAParticipantsQuotaIsExceeded` and `CommitTest.readsTheOutcomeOfAnImplicitDateBeforeAReleaseEndsTheCall`.

**Cost.** One read. The outcome arrives shortly before the timeout, and a read that is refused or late gives `UNKNOWN`.
