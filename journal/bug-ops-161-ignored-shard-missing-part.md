# ops/161: after an ignored shard, no acceptance named a missing part

Found by a model-run tester of restores. A participant resumed while the shard was down. Its restored home then imported the commit from the shard's record, and no run named the participant's part.

**Cause.** The repetition of [review/353](bug-review-353-ignored-home-missing-part.md) searched only after an ignored group.

**Fix.** It searches after any ignored holder.

**Test.** `RepeatedRestoreTest.marksAMissingPartThatOnlyTheRecordOfAnIgnoredShardShowed`.

**Cost.** More repetitions read all retained blocks.
