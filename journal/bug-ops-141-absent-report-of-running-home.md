# ops/141: ops/132 returns if the home's report from 834f8e4 is absent

Found by a model-run tester of restores. With the steps of [ops/132](bug-ops-132-unnamed-part-of-earlier-release.md) and without that report, `accept-restore` exited with 0, and a credit applied after its reversal.

**Cause.** `EarlierAcceptances.isUnnamedLoss` needs the home's report, and only a suspended group's absent reports are detected.

**Fix.** The default is inverted. A history supplies a part only if each resumption of the part's own group after the commit lists that commit, or had it in its backup. That needs no report of the home.

**Test.** `RepeatedRestoreTest.keepsAnUnnamedPartMissingWithoutTheEarlierReportOfItsHome` and `keepsAPartOfAnIgnoredHomeMissing`.

**Cost.** The restart epoch orders a resumption and a commit, so the check relies on the clock of the host that restored.
A report of 834f8e4 lacks its backup's clock. With a still older backup, a part between the two that only a history has is named as missing.
