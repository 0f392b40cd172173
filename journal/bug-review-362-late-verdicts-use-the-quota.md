# Commits with late verdicts used up the quota during an outage

Found by a model-run tester of the core, in the code. It was shown only in the engine.

**Cause.** A resource's backlog grew only at its end. A commit whose verdict arrived after a later commit had entered it stayed in memory, and counted against its coordinator's quota until the reservation in doubt was settled.
Enough of them gave `QUOTA_EXCEEDED`. The order stayed right, and nothing was lost.

**Fix.** Under rules version 3, a checkpoint appends such commits, and then sorts the end of each affected backlog once. The rows keep their format.

**Tests.** `CommitBacklogTest.reservesBeyondTheQuotaAfterLateVerdicts` and `reservesBeyondTheQuotaAfterLateVerdictsWithinTheReorderLimit` failed before. `appliesLateVerdictsOfOneCheckpointInTimestampOrder` checks the order.

**Cost.** A checkpoint reads twice, and rewrites, up to 16,384 more entries. Its time was not measured.

**Beyond that limit** a commit still stayed in memory. Under rules version 5 nothing is sorted: late commits form a binary heap in the same key space, at negative indexes, and the first commit is the lower of two heads.
Entries that are keyed by timestamp were rejected on paper, since each removal would scan the unstored rows. `reservesBeyondTheQuotaAfterLateVerdictsBeyondTheReorderLimit` failed before, and `appliesShuffledLateVerdictsInTimestampOrder` checks the heap.
