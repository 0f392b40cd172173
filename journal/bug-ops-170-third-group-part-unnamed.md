# ops/170: a repeated acceptance omits a released commit that only a third group has applied (open)

Found by a model-run tester of restores, in 2 of 2 runs. An ignored home released a format 2 commit, as in [ops/160](bug-ops-160-ignored-home-releases-voted-commit.md).
Only a third group had applied its part. No report named the decision, and a retry applied that part again.

**Cause.** `IgnoredGroups` compares applied parts with verdicts only between the restored group and each other group.

**Open.** No fix was tried. It would compare every group's applied parts with the verdicts of each ignored home.
`RepeatedRestoreTest.namesAReleasedCommitThatOnlyAThirdGroupHasApplied` is expected to fail.
