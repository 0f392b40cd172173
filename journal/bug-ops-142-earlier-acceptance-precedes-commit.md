# ops/142: an acceptance by 834f8e4 makes a later commit's part missing

Found by a model-run tester of restores. A participant resumed under 834f8e4 before a commit, and was later restored from the same backup. The part in a history was named as missing instead of applied.

**Cause.** The fix of [ops/132](bug-ops-132-unnamed-part-of-earlier-release.md): `EarlierAcceptances.isUnnamedLoss` does not check that the participant's resumption follows the commit.

**Fix.** The check of [ops/141](bug-ops-141-absent-report-of-running-home.md) compares the commit timestamp with the restart epoch, and replaces `isUnnamedLoss` for a certified outcome.
A reconstructed outcome keeps the older rule, since a compensation omits its unknown parts, and a slow clock must not bring them back.

**Test.** `RepeatedRestoreTest.importsAPartThatFollowsTheAcceptanceOfAnEarlierRelease`.

**Cost.** None.
