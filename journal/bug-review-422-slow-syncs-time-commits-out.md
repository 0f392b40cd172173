# Commits take minutes while every log sync takes 2 s (review/422)

**Found by** a model-run tester, as a lead. On real processes whose every `fsync` and `fdatasync` was delayed by 2 s, 19 of 25 commits with the default timeout
of 10 s got 504. With a timeout of 200 s, four commits in one group took 4.5 to 49 s. Of two across groups, one took 98 s and one timed out.

**Cause.** A round takes at least 4 s, but each decision starts with a lifetime of 2 s and a timestamp window near 250 ms, and widens one of them with each failed attempt.
The groups also keep replacing their leaders, which fences the attempt in progress. In the simulator, three decisions across two groups took:

| settings | seconds | attempts | last epoch |
| --- | --- | --- | --- |
| defaults | 140, 125, 125 | 7, 6, 7 | 16 |
| `attempt_lifetime_ms` 25,000 | 125, 87, 111 | 5, 4, 6 | 16 |
| `max_leader_timeout_ms` 60,000 | 87, 111, 78 | 6, 6, 5 | 7 |
| both | 87, 54, 61 | 5, 3, 3 | 7 |

**Fix.** The cap on a commit timeout always covers 8 rounds of a quorum, which no liar can raise. Before, it did so only during a backoff, which 3 leaders had to earn every 3 minutes.
An attempt's lifetime and timestamp window are at least 8 syncs. Leaders report that duration from protocol version 5. The client believes at most half of its last batch's latency, so a faulty leader must really be that slow to lengthen them.

**Test.** `SlowDiskScenarioTest.commitsAcrossGroupsWithinAMinuteWhileEachSyncTakes2Seconds` failed before.

**Cost.** From syncs of 32 ms on, a failed home blocks launches elsewhere for longer than 250 ms. Two rounds of such syncs still take most of the default timeout of a call.
