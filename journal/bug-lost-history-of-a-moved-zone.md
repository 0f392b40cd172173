# Lost versions of a moved zone were reported as retryable

**Found** by a model-run tester.

**Symptom.** After a restore of a move's source that has lost versions of a resource, a history read from such a version was always `UNAVAILABLE`. The acceptance refuses that backup without `--ignore-unreachable`.

**Cause.** `HistoryReader.readFormerOwners` threw `UNAVAILABLE` once every former owner in its shard map lacked the version.

**Fix.** The owner's answer names the resource's last move. A client that knows that move has asked every former owner, and fails with `EFFECTS_LOST`.

**Rejected.** Throwing `EFFECTS_LOST` without that condition: a client that has missed a move away and back gets the same answers, and would report existing versions as lost.

**Test.** `ZoneRestoreScenarioTest.reportsVersionsThatTheSourceHasLostAsFinal`.
