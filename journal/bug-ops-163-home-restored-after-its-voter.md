# ops/163: a home that was restored after its voter's acceptance named its parts as missing

Found by a model-run tester of restores. Two groups failed. The participant was accepted with `--ignore-unreachable`, then the home was restored, and both got the history. The home applied no format 2 commit.

**Cause.** The fix of [ops/140](bug-ops-140-late-commit-with-kept-home-vote.md) took an ignored home for one that had run without the vote.

**Fix.** If the voter had the commit's file, the home counts as suspended since then, unless the external service's record or a repeated acceptance shows a release.

**Test.** `RepeatedRestoreTest.importsACommitIntoAHomeThatWasDownWhenItsVoterImportedIt` and `appliesNoCommitThatAnIgnoredHomeReleasedBeforeItsRestore`.

**Cost.** If the home returned, released the attempt as in [ops/160](bug-ops-160-ignored-home-releases-voted-commit.md), and lost that release unrecorded, its part applies.
