# ops/141: ops/132 returns if the home's report from 834f8e4 is absent (open)

Found by a model-run tester of restores. With the steps of [ops/132](bug-ops-132-unnamed-part-of-earlier-release.md) and without that report, `accept-restore` exited with 0, and a credit applied after its reversal.

**Cause.** `EarlierAcceptances.isUnnamedLoss` needs the home's report, and only a suspended group's absent reports are detected.

**Open.** There was no time to try a fix. It should require the report of each restore in a running home's receipt for which the log has no resumption.
`RepeatedRestoreTest.keepsAnUnnamedPartMissingWithoutTheEarlierReportOfItsHome` is expected to fail.
