# `cluster status` printed no alarm with 5 or 7 replicas down

Found by a model-run tester.

**Cause.** The alarm needed 3 replicas that answered and called themselves stalled, so it vanished as the outage grew.

**Fix.** `Readiness` counts each replica that was asked and does not vote. A full disk among exactly 5 voters is an alarm too. `cluster health` turns the alarms into an exit code.

**Test.** `GroupReportTest.raisesAnAlarmForAGroupThatCannotCommit` and `HealthIT`.
