# ops/171: a participant applied a commit whose release the external service had recorded

Found by a model-run tester of restores. It was a regression of the fix of [ops/163](bug-ops-163-home-restored-after-its-voter.md).
An ignored home released a format 2 commit. It and a third group were then restored, and that group, accepted first, applied its part from a history.

**Cause.** The survey collected releases only from the restored group's own record.

**Fix.** It also collects them from the other groups' blocks, and from the records of suspended ones.

**Test.** `RepeatedRestoreTest.appliesNoThirdGroupsPartOfACommitThatAnIgnoredHomeReleased`.

**Cost.** The survey keeps a 64-bit fingerprint of each retained release. If the home is ignored again, its release is not read.
