# Splitting an executor dropped the commands of its former standby

**Found** by a model-run tester. A model-run reviewer found the first fix incomplete.

**Symptom.** An unfiltered executor restarted with a filter, and its standby returned 3 s later with another. A command from that interval never ran, and read `EXECUTED`.
After the first fix, it was still dropped if the standby kept running. On real processes it then read `UNKNOWN`.

**Cause.** Only subscribers hold back the start of a new shared consumer, and the standby still counted as an instance of the old one.
The first fix made it a subscriber, but a running one acknowledges every block that the filtered instance finishes.

**Fix.** The scope [changes only once the standby has followed](executor-scopes.md). Until then the standby runs every command.

**Tests.** `SharedConsumerTest.keepsACommandForAFormerStandbyThatReturnsWithItsOwnFilter`, `ExecutorScopeScenarioTest`.
