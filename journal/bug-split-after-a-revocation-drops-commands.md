# A split that ended with a revocation dropped the pending commands

- **Found by** a model-run tester of [the change of scopes](executor-scopes.md), on real processes.
- **How it showed:** an instance restarted with a filter while its unfiltered standby's host was gone. The operator revoked the standby, as `stallCause` advised.
  All 5 commands from in between became `UNKNOWN` and never ran, since a subscriber that only records had acknowledged their blocks.
- **Cause:** `restartIfAbandoned` counted only the instances with the state's scope, so it took the state for abandoned to the subscribers.
  Neither the model nor `ExecutorScopeScenarioTest` had shown it.
- **Fix:** an unfiltered state is abandoned only if the group has no instance at all.
- **Test:** `SharedConsumerTest.skipsNothingForASubscriberWhileAFilteredInstanceWaits`.
