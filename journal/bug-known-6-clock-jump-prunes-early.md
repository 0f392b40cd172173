# A brief clock jump pruned an outcome early (known/6)

**Found by** a model-run tester of the documented limits.

**Symptom.** All clocks of a group were 23 hours ahead for 6 s. An outcome that was 6.5 days old was pruned, and a retry
charged its fee again.

**Cause.** Retention took every step below `clock_jump_threshold_seconds` at once and for good.

**First fix.** Under rules version 3, retention followed the confirmed time: the fifth highest of the times that the
replicas report from their monotonic clocks (`TimeReporter`, `ConfirmedTime`). It starts at the old retention time, so
the floor never falls. A replica that starts counts from the confirmed time, and gains 1 s in 8 on its wall clock, or
outages would add up to a pause. Clocks that stayed ahead thus still shortened retention by an eighth of that duration.

**Fix.** Each report also says how much of its time was gained in that way. The date floor and all deletions leave the
gain out, up to a seventh of the retention. The confirmed time gains at most an eighth within one period, so nothing
that the group's clocks dated goes early. Callers with right clocks lose nothing while the group's are at most that
seventh ahead, which by default is the threshold of a pause.

Rejected on paper: never catching up pauses a group in plain use, after enough restarts; catching up only after a start
misses a reboot with wrong clocks; a fixed margin makes every group accept and keep more dates than its setting says.

**What cannot be told from real time.** A reboot with clocks that are ahead looks like an outage, so both lengthen
retention. If the group's clocks stay more than the seventh ahead of a caller's for over a retention period, its dates
look like those of a caller that is behind, and end sooner
(`findsAnImplicitDateWhileAllClocksStayOverASeventhOfTheRetentionAhead` is expected to fail). Only a retention that grows with
every outage, without a limit, would serve both. Monotonic clocks that run fast on 5 replicas, or a
`resume-pruning` under wrong clocks, also prune early.

**Test.** `RetentionTest.losesNothingToAJumpBelowTheThreshold`, `confirmsOnlyTheTimeThatAQuorumReports`,
`subtractsUnmeasuredTimeUpToASeventhOfTheRetention` and `keepsTheDateFloorOfVersion2AtTheUpgrade`. With whole replicas,
`RetentionScenarioTest.keepsTheWholeRetentionWhileAllClocksStayAhead` and
`findsAnImplicitDateThroughoutRetentionWhileAllClocksStayAhead`, also across a restart of all 7.

The original reproduction ages its outcome by steps of the wall clocks. Those steps now pause retention, so it passes
without reaching the case. A stricter copy, which runs `group resume-pruning` after each ageing step, passes too.

A tester suspected that restarts of 3 replicas after each idle period add up to a pause. They do not: a replica that is
behind keeps reporting, so its group makes blocks until it has caught up
(`keepsPruningWhenThreeReplicasRestartAfterEachIdlePeriod`).

**Cost.** Each replica of an active group orders one request every 22.5 minutes by default. Pruning is later by that
interval, and after an outage of the group by its length, until the replicas have caught up. Outages that add up to the
threshold before then pause pruning. Outages and restarts add to the retention for good, up to a seventh (a day, and 14%
more disk, by default). Time reports and the retention row each have one more field.
