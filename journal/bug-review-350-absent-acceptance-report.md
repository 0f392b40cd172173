# review/350: an absent report counted as an acceptance that gave up nothing

The remainder of [ops/92](bug-ops-92-second-restore-imports-superseded-effects.md), [ops/102](bug-ops-100-late-file-without-recorded-resumption.md) and [ops/101](bug-ops-101-three-groups-drop-supplied-part.md),
which a model-run tester of restores found. Without a report in `D/restores`, a second acceptance applied effects twice, and an acceptance in another directory dropped a supplied part.

**Cause.** Nothing told an absent report from an acceptance that never happened. The membership log's `AcceptedRestore` cannot, since it also records the cut of a group that has not been accepted.

**Fix.** Before the last step, the log gets a `RestoreResumption`, with the groups in which the report gives up a part, and the highest timestamp of those parts.

- If a supplied or reserved part, or a commit that the restore lost, depends on an absent or damaged report, that report is an unreachable holder. The group stays suspended.
- With `--ignore-unreachable`, the parts in doubt are named and marked as missing. Doing that without asking was rejected: it is irreversible, and the report may only be in another directory.
- The order of the log shows that a home was suspended when a voter resumed, so first restores in separate directories need no report.
- An earlier release logged nothing. Its acceptance shows as a signed restore in the record or in another group, and may have given up any part.

**Test.** In `RepeatedRestoreTest`, three expected failures now pass: `keepsAPartMissingWithoutTheRecordOrTheReport` (which now expects the refusal first), `appliesNoEffectOfALateCommitWithoutTheReportOfItsHome` and
`importsEveryPartIfTheAcceptancesUseSeparateDirectories`. `RandomRestoreTest.appliesEachEffectOnceInSeparateDirectories` runs each acceptance in an empty directory.

**Cost.** A new kind of membership change, one for each acceptance, and a wait for the group to apply it. With a lost report, parts that the first acceptance had applied can be named as missing.

**Open.** If the report, the record, every copy of the log and every other group lack the first acceptance, the second has the inputs of a first one, so no fix is possible: `keepsAPartMissingIfNothingKnowsTheFirstAcceptance`.
