# Commits with late verdicts use up the quota during an outage

Found by a model-run tester of the core, in the code. It is open, and shown only in the engine.

**Cause.** A resource's backlog grows only at its end. A commit whose verdict arrives after a later commit has entered it stays in memory, and counts against its coordinator's quota until the reservation in doubt is settled.
Enough of them give `QUOTA_EXCEEDED`. The order stays right, and nothing is lost.

**Test.** `CommitBacklogTest.reservesBeyondTheQuotaAfterLateVerdicts` is expected to fail. `reservesBeyondTheQuotaAfterPromptVerdicts` passes.

**Not built.** Inserting into the backlog changes its stored rows. Keeping later commits in memory for longer only raises the delay that triggers this, and uses more of the same quota.
