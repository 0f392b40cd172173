# The backlog stayed off after a clock jump (engine/1)

**Found by** a model-run tester of the engine.

**Symptom.** After another group's clocks had been an hour ahead, a healthy group refused every commit after the 1,535th
behind one reservation in doubt.

**Cause.** A commit moved to the backlog when its timestamp was 1 s behind the hybrid clock. While that clock is ahead
of block time it gains about a microsecond for each request, so no commit became old enough, and all counted against the
quota.

**Fix.** Under rules version 3 a checkpoint samples both clocks once a second, and also moves the commits up to the last
sample. The cut is still a timestamp, so commits move in the order that the backlog requires.

**Test.** `CommitBacklogTest.commitsBeyondTheQuotaAfterAPastClockJump`.

**Cost.** Two fields in the engine's row. After a jump a commit moves after 1 to 2 s.
