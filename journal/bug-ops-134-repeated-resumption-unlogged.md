# ops/134: an overlapping acceptance missed a repeated one

Found by a model-run tester of restores, in the fix of [ops/122](bug-ops-122-overlapping-acceptances.md). An interrupted acceptance was repeated during one in another directory, and a part stayed unnamed.

**Cause.** The repetition found its resumption in the membership log, and added no change that the other command could notice.

**Fix.** Every run logs its resumption.

**Test.** The step `logRepeatedResumption` of `RestoreIT`.

**Cost.** One membership change for each such repetition.
