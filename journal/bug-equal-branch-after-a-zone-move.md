# A launch took an equal branch twice after a zone move

**Found** by a model-run tester.

**Symptom.** After a move of one of a launched branch's zones, `addBranch` added the same branch again, and the Python client raised `ValueError`.

**Cause.** A branch id depends on the routing. `DecisionHandle.addBranch` compared only the id under the current shard map.

**Fix.** It matches the launched branches with `hasId`, like the lookup by id, and returns the id of the launch.

**Test.** `MovedZoneClientScenarioTest.addsNoEqualBranchAfterMove`.
