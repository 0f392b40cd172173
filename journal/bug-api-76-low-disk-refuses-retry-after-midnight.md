# On low disks, the retry of a committed decision was refused after midnight

Found by a model-run tester of the fixes for full disks. A retry with the date `today` got `DISK_FULL`, while a lookup returned `COMMITTED`.

**Cause.** After a refusal, the client resolves its attempt. That returns an outcome of the attempt's own date only.

**Fix.** With an implicit date, the client reads the outcome before it reports the refusal. If that read fails, the result is `UNKNOWN`.

**Test.** `ImplicitDateScenarioTest.returnsTheFirstDecisionWhileDisksAreNearlyFull`. The tester's script passes.

**Cost.** One more read for each such refusal.
