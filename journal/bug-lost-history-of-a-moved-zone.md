# Lost versions of a moved zone are reported as retryable

**Found** by a model-run tester. The bug is open.

**Symptom.** After a restore of a move's source that has lost versions of a resource, a history read from such a version is always `UNAVAILABLE`. The acceptance refuses that backup without `--ignore-unreachable`.

**Cause.** `HistoryReader.readFormerOwners` throws `UNAVAILABLE` once every former owner in its shard map lacks the version.

**Rejected.** Throwing `EFFECTS_LOST` there: a client that has missed a move away and back gets the same answers, and would report existing versions as lost. The reader must first establish that its shard map is current.

**Test.** `ZoneRestoreScenarioTest.reportsVersionsThatTheSourceHasLostAsFinal`, which is expected to fail.
