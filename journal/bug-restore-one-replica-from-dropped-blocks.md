# One replica was restored from a backup with dropped blocks

**Found** by a model-run tester.

**Symptom.** `restore --index` exited with 0, and the replica never rejoined.

**Cause.** Only `--restart-group` compared the backup with the signed restores.

**Fix.** The command refuses such a backup, and names the two ways that work. A replica that starts on such a *disk* still has to be emptied.

**Test.** `FaultySurvivorIT`.
