# Slow syncs deposed every leader

**Found** by a model-run tester of the engine.

**Symptom.** With 1.2 s added to every sync, the epoch rose by about 20 in 70 s, and 7 of 8 calls ended as `UNKNOWN`.

**Cause.** The timeouts followed a peak of the voting latency that was capped at 1 s and lost a sixteenth every 50 ms, so most of it was gone before the next sync ended. A sync that outlasted its epoch gave no sample.

**Fix.** `SyncLatency` keeps the median of the last 3 log syncs that did not overlap, and a round is estimated at no less. Time does not lower it, and a single stall does not raise it.
That left two gaps. Syncs that outlasted `max_leader_timeout_ms` still deposed every leader; [the timeout backoff](bug-core-30-nonvoting-member-hides-slow-link.md) now exceeds that setting, up to 8 syncs.
And an idle group kept the long timeouts after its disks had recovered; an idle replica with a slow median now repeats a sync, after 5 s or 8 medians.

**Test.** `LeaderChangeTests.keepsALeaderWhileEverySyncTakesOverASecond`. `commitsWhileEverySyncOutlastsTheLongestTimeout` has syncs of 10 s, and `TimeoutBackoffTests` has 30 s on 1 or 3 disks that the quorum needs, and the idle group.

**Cost.** On slow disks a faulty leader is detected later. A vote can wait for one repeated sync.
