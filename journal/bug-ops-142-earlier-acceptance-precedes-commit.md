# ops/142: an acceptance by 834f8e4 makes a later commit's part missing (open)

Found by a model-run tester of restores. A participant resumed under 834f8e4 before a commit, and was later restored from the same backup. The part in a history was named as missing instead of applied.

**Cause.** The fix of [ops/132](bug-ops-132-unnamed-part-of-earlier-release.md): `EarlierAcceptances.isUnnamedLoss` does not check that the participant's resumption follows the commit.

**Open.** There was no time to try a fix. That of ops/132 stays, because this loss is reported, while that bug silently applied a credit after its reversal.
`RepeatedRestoreTest.importsAPartThatFollowsTheAcceptanceOfAnEarlierRelease` is expected to fail.
