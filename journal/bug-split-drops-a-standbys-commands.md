# Splitting an executor dropped the commands of its former standby

**Found** by a model-run tester.

**Symptom.** An unfiltered executor restarted with a filter, and its standby returned 3 s later with another. A command from that interval never ran, and read `EXECUTED`.

**Cause.** Only subscribers hold back the start of a new shared consumer, and the standby still counted as an instance of the old one.

**Fix.** When a shared consumer gains a filter, its other instances become subscribers until their next update.

**Test.** `SharedConsumerTest.keepsACommandForAFormerStandbyThatReturnsWithItsOwnFilter`.
