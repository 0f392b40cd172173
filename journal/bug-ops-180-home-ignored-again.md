# ops/180: a participant applies a released commit if its home is ignored again (open)

Found by a model-run tester of the fix of [ops/171](bug-ops-171-participant-ignores-recorded-release.md). With the same steps, but the home down during the third group's acceptance, that group applied its part.

**Cause.** The survey reads the external service's record only for groups that answer, so it misses the release. Since the fix of [ops/163](bug-ops-163-home-restored-after-its-voter.md), the part then applies.

**Open.** No fix was tried. The fix of ops/163 is kept, because that bug dropped supplied parts in a first restore of two groups.
`RepeatedRestoreTest.appliesNoPartOfAReleasedCommitWhoseHomeIsIgnoredAgain` is expected to fail.
