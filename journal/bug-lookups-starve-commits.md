# Lookups starved a coordinator's commits

Found by a model-run tester. Over a link of 340 ms, or with slow disks, 20 lookups a second on a gateway made all of its commits time out unsent. Release 0.3.0 committed them.

**Cause.** A late group got a commit only while fewer than 2 batches were unanswered. Lookups, aborts and retries never wait in the commit window, so they could keep 2 unanswered forever. At a higher rate, they also took all of its room.

**Fix.** Unanswered batches delay a commit by at most one latency since the last one passed. Reads and aborts have no cost in the window; the admission window still counts them.

**Test.** `SlowLookupScenarioTest`.
