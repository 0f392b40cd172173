# Slow syncs deposed every leader

**Found** by a model-run tester of the engine.

**Symptom.** With 1.2 s added to every sync, the epoch rose by about 20 in 70 s, and 7 of 8 calls ended as `UNKNOWN`.

**Cause.** The timeouts followed a peak of the voting latency that was capped at 1 s and lost a sixteenth every 50 ms, so most of it was gone before the next sync ended. A sync that outlasted its epoch gave no sample.

**Fix.** `SyncLatency` keeps the median of the last 3 log syncs that did not overlap, and a round is estimated at no less. Time does not lower it, and a single stall does not raise it.

**Test.** `LeaderChangeTests.keepsALeaderWhileEverySyncTakesOverASecond`. `commitsWhileEverySyncOutlastsTheLongestTimeout`, with syncs of 10 s, is expected to fail.

**Cost.** On slow disks a faulty leader is detected later, within `max_leader_timeout_ms`. A commit whose syncs take longer than that setting still needs a higher one.
