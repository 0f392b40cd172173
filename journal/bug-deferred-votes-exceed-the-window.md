# A group with slow disks voted first, and its attempts exceeded their window

**Found** by a model's review of [overload control](overload-control.md), and reproduced in the simulator. With log syncs of 500 ms in one of two groups, a debit across both took up to 4 attempts and about 10 s, the default timeout. Without deferred votes most took one. No answer was wrong.

**Cause.** Any slow group voted first. A queue precedes the group's proposed timestamp, but its syncs follow it, so the other group's proposal came after the [timestamp window](../docs/commit-protocol.md#timestamp-windows).

**Fix.** A group votes first only if its leader reports syncs under 125 ms, so that two fit into the shortest window. The first few commits still retry, until the report has risen.

**Cost.** Protocol version 4 reports no sync, so no group votes first there, as in 0.3.0. A leader that fakes a slow sync has the same effect on its group.

**What failed.** Deferring no vote after an expired attempt or an exceeded window would need no report. But a hot group's attempts also retry, and unrelated deliveries then had a p99 of 652 ms instead of under 35 in `HotGroupScenarioTest`.

**Tests.** `LateVoteScenarioTest.needsOneAttemptOnceASlowSyncIsReported` and `defersNoVoteUnderAVersionThatReportsNoSync`.
