# One survivor's altered rows became the group's state

**Found** by a model-run tester.

**Symptom.** One of 4 survivors had changed a lease's holder in its database. `restore` chose its backup, and a quorum read returned the forged holder.

**Cause.** The choice ranked backups by their certificates, and no receipt covers rows.

**Fix.** `ConfirmedChoice` [compares the rows](survivors-rows.md) of the inputs. It ignores a backup that 3 others contradict, and refuses where too few decide.

**Test.** `FaultySurvivorIT`, `ConfirmedChoiceTest`, `BackupsTest.refusesALoggedBlockWithTheDigestOfAnother`.
