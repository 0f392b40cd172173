# ops/123 and ops/125: effects that an earlier release had resumed without were applied

Found by a model-run tester of restores. After an acceptance by 834f8e4 and an upgrade, a second restore applied a part from a history. In ops/123, the first report named it as missing, and the decision was compensated.
In ops/125, the first acceptance did not know the commit.

**Cause.** That release writes no `resumption` line, so its report counted as a refused acceptance if it had an `unreachable` line, and never as a resumption.

**Fix.** A report's first line now has `declares_resumption`. One without it may have resumed the group, with only the commits that it lists.

**Test.** `RepeatedRestoreTest.keepsAPartMissingThatAnEarlierReleaseHasResumedWithout` and `requiresTheReportOfAnEarlierRelease`.

**Cost.** If the earlier release's acceptance was refused, and its restore was given up, a late file's part is named as missing instead of applied.

**Open.** `ImportLimitsTest.importsALateFileAfterARefusedAcceptanceOfAnEarlierRelease` shows that cost, and is expected to fail.
