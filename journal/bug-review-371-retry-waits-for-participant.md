# A retry of a committed decision ended as UNKNOWN while a participant was down (review/371)

**Found by** a model-run tester of the APIs, by reading. On real processes, a decision committed in two groups, and 3 replicas of the
participant were paused. The repeated commit got 504, although a lookup returned `COMMITTED`.

**Cause.** A call learned an outcome only from an attempt, and no attempt starts before all its groups have acknowledged the launch.

**Fix.** A call that has run for 1.5 s or a quarter of its timeout, and waits for a participant's launch, commit window or vote, reads the outcome from the
home group. If there is one, it cancels its attempt and returns the outcome with a certificate. Otherwise, or if the read fails, it keeps waiting.

**Test.** `CommitTest.returnsARecordedOutcomeWhileAParticipantIsDown` and `keepsWaitingForAParticipantIfNoOutcomeIsRecorded`. On real processes the
retry got 200 in both certificate formats, another branch 409, and a new decision 504.

**Cost.** One read in the home group for each commit that waits that long.

**Second step.** The first fix waited a fixed 1.5 s, and only for a launch. A call with a shorter timeout, or whose participant failed after it had acknowledged
the launch, still ended as `UNKNOWN`. `CommitTest.returnsARecordedOutcomeWithinAShortTimeout` shows both.

**Third step.** A read that found no outcome was never repeated, so the call missed a later abort. It is now repeated at doubling intervals:
`CommitTest.returnsAnOutcomeThatIsRecordedAfterTheFirstRead`. That makes two reads in a call of 10 s. An outcome that follows the last read still leaves the call `UNKNOWN`.
