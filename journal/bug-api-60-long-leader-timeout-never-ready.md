# With `leader_timeout_ms` above 24,500, a healthy group was never ready

Found by a model-run tester of restores. Every commit succeeded, but `/readyz` failed on all replicas and `cluster status` reported no quorum.

**Cause.** A peer counted as down after 3.5 s of silence. A tick is a seventh of that setting, and both the statuses and the clock that
measures the silence advance by whole ticks.

**Fix.** The limit is at least 3 ticks. It is unchanged up to a `leader_timeout_ms` of 8,166.

**Test.** `StallCauseTests.reportsNoStallWithALongLeaderTimeout`.

**Cost.** Above that value, readiness notices a silent peer later.
