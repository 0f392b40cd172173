# Syncs of 3 s stopped a group

Found by a model-run tester of agreement, with 2 replicas down and one slow disk, and with 7 slow disks. The documents named 8 s as the bound.

**Cause.** An epoch's first block needs 3 syncs in a row, and `max_leader_timeout_ms` capped their sum.

**Fix.** [The timeout backoff](bug-core-30-nonvoting-member-hides-slow-link.md) exceeds that setting, up to 8 syncs and round trips that the quorum needs.

**Test.** `TimeoutBackoffTests.commitsWhileAQuorumNeedsSyncsOfHalfAMinute`. In the tester's script the call commits after 42 s with one slow disk, and after 57 s with 7.

**Cost.** The backoff starts only after 3 leaders have timed out, so the first commit waits for 5 or 6 leader changes.
