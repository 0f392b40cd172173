# A clone of the state could keep a staged checkpoint

**Found** by a model-run tester, by reading. It was not seen in a cluster.

**Symptom.** An incremental download clones the database while blocks still execute. A clone from the middle of a large checkpoint kept its staged batches, which a restart could apply over the downloaded rows.

**Cause.** Only the opening of the current database completed or discarded staged batches.

**Fix.** `StateDirectory.cloneDatabase` does so too.

**Test.** `StagedBatchesTest.leavesNoStagedBatchInAClone`.
