# A call from a callback overtook earlier calls

Found by a model-run tester of clients. Futures never completed, `close` was lost, and live decisions failed as `CLOSED`.

**Cause.** A task from another thread waited in Netty's queue, while a task from the loop joined `NodeLoop.tasks` at once.

**Fix.** Other threads' tasks wait in a queue of `NodeLoop`, which the loop empties before it adds a task of its own. `Listeners`
also catches an `Error`, which could otherwise stop the ticker.

**Test.** `SchedulingTest.runsAnotherThreadsEarlierTaskBeforeACallbacksTask`.

**Cost.** One poll of a concurrent queue for each task.
