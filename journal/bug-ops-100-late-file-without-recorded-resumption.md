# ops/100 and ops/102: a second acceptance applied a commit that the first had resumed without

Found by a model-run tester of restores, in the fix of [ops/92](bug-ops-92-second-restore-imports-superseded-effects.md). A credit was applied twice, and a lost booking displaced a newer one.
In ops/100 the shard had not recorded the first acceptance. In ops/102 the part was in a participant that was accepted after the home.

**Cause.** Only the record and the backup showed a resumption, and only the home compared its outcomes with it. A report had no line for a commit that its acceptance never saw.

**Fix.** A report lists the commits that its import took. `EarlierAcceptances` reads it: a commit in the blocks that the restore lost, which the report does not list, is superseded.
The home writes that to its own report, which the participants read.

**Test.** `RepeatedRestoreTest.appliesNoEffectOfACommitThatAnUnrecordedAcceptanceDidNotKnow` and `appliesNoEffectOfACommitThatItsHomeImportsLate`.
`RandomRestoreTest.appliesNoSupersededEffectFromLateFiles` now checks the format 1 commits that a restore left undecided: 4 of 120 seeds failed before.

**Cost.** Two line types and two fields in the report.

**Left open, and fixed in [review/350](bug-review-350-absent-acceptance-report.md).** Both fixes need the reports in `D/restores`, as ops/92's does without a record. Without the home's reports, ops/102 remains even if the shard has recorded the first acceptances:
`RepeatedRestoreTest.appliesNoEffectOfALateCommitWithoutTheReportOfItsHome`. The recorded resume timestamp could replace the report, but would also drop parts whose reservation only a later backup held.
