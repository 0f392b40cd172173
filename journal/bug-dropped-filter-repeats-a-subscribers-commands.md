# An executor that dropped its filter repeated a subscriber's commands

**Found** by reading the code; it was part of a known issue.

**Symptom.** A subscriber ran the commands that an executor's filter excluded. The executor restarted without the filter, and claimed those from its downtime.

**Cause.** Only a state without instances skipped what a subscriber had acknowledged.

**Fix.** A [merge](executor-scopes.md) leaves the filtered states without instances, so the same rule applies. The skipped commands read `UNKNOWN`.

**Test.** `SharedConsumerTest.skipsWhatASubscriberHasAcknowledgedWhenAnExecutorDropsItsFilter`.
