# ops/132: a part that an earlier release never named was applied after its compensation

Found by a model-run tester of restores. It is [ops/121](bug-ops-120-unknown-part-of-resumed-participant.md), with the first acceptances under 834f8e4.

**Cause.** That release wrote neither a line nor a mark for a participant that had resumed before the home.

**Fix.** A commit's part stays missing if another group's report of that release lists the commit, and one of the restored group from after its backup does not.

**Test.** `RepeatedRestoreTest.keepsAnUnknownPartMissingThatAnEarlierReleaseDidNotName`.

**Cost.** A commit between those two acceptances that only a history supplies is also named as missing.
