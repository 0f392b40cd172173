# An old copy of a shard's directory forgets an outage (review/372, open)

**Found by** a model-run tester of the APIs, by reading. On real processes, a shard's directory was copied, `external set-down` succeeded,
and the shard was started on the copy. The resource's next command was `EXECUTED`.

**Cause.** Only the shard's journal records an outage. The replicas' acknowledgements reveal a copy that lacks a command, but not one that
lacks only an outage change.

**Not fixed.** No fix was attempted. The group would have to record each change before `set-down` returns, and the shard would have to compare
that record at its start. That changes the replicated state, and makes `set-down` depend on the group's quorum.

**Test.** `RestoredCommandsTest.executesNoCommandFromACopyThatPrecedesAnOutage` is expected to fail. It has no replicas, so a fix must
extend it with their record.
