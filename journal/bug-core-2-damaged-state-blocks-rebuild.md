# A damaged database kept the space that its rebuild needed

**Found** by a model-run tester of the core.

**Symptom.** With a volume 75% full and one table deleted, a replica installed the live state, filled the volume with history and exited with 1, at every start.

**Cause.** `StateDirectory.setAside` renames the whole database to `state.damaged`, and nothing deleted it.

**Fix.** When the first chunk of a live state arrives, for which 3 peers have vouched, the replica compares its free space above `min_free_disk_bytes` with the size of `state.damaged`.
If a second state of that size does not fit, it deletes the damaged one and logs that. Until then the damaged state stays, since it may be the only copy.
The backfill also pauses below `min_free_disk_bytes`, so a replica whose history does not fit keeps voting.

**Test.** `RocksStateStoreTest.deletesTheDamagedStateOnlyIfADownloadNeedsItsSpace`, `CatchUpScenarioTest.pausesTheBackfillWhileItsDiskIsNearlyFull`.

**Cost.** On such a volume the damaged state is not available for inspection afterwards.
