# An executor's first filter dropped its backlog

**Found** by reading, and confirmed by a unit test. A consumer was added after the backlog, the executor restarted with a filter, and the backlog on the other resources never ran.

**Cause.** A new consumer joined at the slowest executor's position only if that executor already had a filter.

**Fix.** It joins there beside any executor.

**Test.** `SharedConsumerTest.keepsABacklogFromBeforeANewConsumerPendingWhileTheFilterNarrows`.
