# A brief clock jump pruned an outcome early (known/6)

**Found by** a model-run tester of the documented limits.

**Symptom.** All clocks of a group were 23 hours ahead for 6 s. An outcome that was 6.5 days old was pruned, and a retry
charged its fee again.

**Cause.** Retention took every step below `clock_jump_threshold_seconds` at once and for good.

**Fix.** Under rules version 3, the date floor and all deletions follow the confirmed time: the fifth highest of the
times that the replicas report from their monotonic clocks (`TimeReporter`, `ConfirmedTime`). It starts at the old
retention time, so the floor never falls. A replica that starts counts from the confirmed time, not from its wall clock,
so a reboot with a wrong clock loses nothing either. A fixed margin was rejected: it costs a day of disk, and covers one
jump only, and none that exceeds a short retention.

**What cannot be told from real time.** A replica cannot measure its own downtime, so a time that is behind the wall
clock gains 1 s in 8. Wall clocks that stay ahead for a duration thus shorten retention by up to an eighth of it, and
never by more than the threshold. Monotonic clocks that run fast on 5 replicas, or a `resume-pruning` under wrong
clocks, also prune early.

**Test.** `RetentionTest.losesNothingToAJumpBelowTheThreshold`, `confirmsOnlyTheTimeThatAQuorumReports` and
`keepsTheDateFloorOfVersion2AtTheUpgrade`, and `RetentionScenarioTest` with whole replicas. Its
`keepsTheWholeRetentionWhileAllClocksStayAhead` shows the lost eighth, and is expected to fail.

The original reproduction ages its outcome by steps of the wall clocks. Those steps now pause retention, so it passes
without reaching the case. A stricter copy, which runs `group resume-pruning` after each ageing step, passes too.

A tester suspected that restarts of 3 replicas after each idle period add up to a pause. They do not: a replica that is
behind keeps reporting, so its group makes blocks until it has caught up
(`keepsPruningWhenThreeReplicasRestartAfterEachIdlePeriod`).

**Cost.** Each replica of an active group orders one request every 22.5 minutes by default. Pruning is later by that
interval, and after an outage of the group by its length, until the replicas have caught up. Outages that add up to the
threshold before then pause pruning.
