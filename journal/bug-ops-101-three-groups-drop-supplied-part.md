# ops/101: the acceptances of three restored groups dropped a part that each was given

Found by a model-run tester of restores, in the fix of [ops/93](bug-ops-93-import-by-another-groups-lost-certificate.md). A commit of +100 in three groups ended as 100, 0 and 100, with a report of missing effects.

**Cause.** A commit was left to its suspended home once any group of its certificate had resumed from a restore, even with that commit. A second restore of all groups lost parts in format 1 too.

**Fix.** Only a restore that lost the outcome or a vote counts, and not if its report shows that it resumed with the commit, or while the home was suspended.

**Test.** `RepeatedRestoreTest.importsEveryPartThatEachAcceptanceWasGiven`, `importsAPartAfterTheResumptionOfAVoterWithoutAPart`, and `RandomRestoreTest.importsEveryFeasiblePartThatEachAcceptanceWasGiven`,
in which 9 of 120 seeds failed while restores that had kept the block still counted.

**Cost.** A report line for each commit by votes in another home [since the backup](bug-review-340-report-lists-every-voted-commit.md). If a report is absent, the part is still left to the home and named as missing.

Acceptances in separate directories still dropped a part, which [review/350](bug-review-350-absent-acceptance-report.md) has fixed.

**Open, with no possible fix.** In `RepeatedRestoreTest.importsALateFileAfterAnInterruptedAcceptanceAndAnotherRestore`, the last step of an acceptance is lost, the group is restored again, and a late file's part is named as missing.
In `appliesNoLateFileIfTheLastStepOfAnInterruptedAcceptanceHasArrived`, the step arrives after the command has failed, and a planner commits the effects under a new decision, so the part must stay missing.
Only the blocks that the second restore discards tell the two runs apart. A further confirmation would only become the new last step.
Repeating the interrupted acceptance with the file, before any other restore, applies the part.
