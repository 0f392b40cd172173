# ops/101: the acceptances of three restored groups dropped a part that each was given

Found by a model-run tester of restores, in the fix of [ops/93](bug-ops-93-import-by-another-groups-lost-certificate.md). A commit of +100 in three groups ended as 100, 0 and 100, with a report of missing effects.

**Cause.** A commit was left to its suspended home once any group of its certificate had resumed from a restore, even with that commit. A second restore of all groups lost parts in format 1 too.

**Fix.** Only a restore that lost the outcome or a vote counts, and not if its report shows that it resumed with the commit, or while the home was suspended.

**Test.** `RepeatedRestoreTest.importsEveryPartThatEachAcceptanceWasGiven`, `importsAPartAfterTheResumptionOfAVoterWithoutAPart`, and `RandomRestoreTest.importsEveryFeasiblePartThatEachAcceptanceWasGiven`,
in which 9 of 120 seeds failed while restores that had kept the block still counted.

**Cost.** A report line for each commit by votes in another home [since the backup](bug-review-340-report-lists-every-voted-commit.md). If a report is absent, the part is still left to the home and named as missing.

**Open.** Two cases still name a supplied part as missing, and each has an expected failure in `RepeatedRestoreTest`. No fix was tried for either.
In `importsEveryPartIfTheAcceptancesUseSeparateDirectories`, the later acceptance lacks the first one's report. In `importsALateFileAfterAnInterruptedAcceptanceAndAnotherRestore`,
the report has its `resumption` line although the group never resumed. That line must precede the step, or a resumed group could lack it, and an effect could apply twice.
