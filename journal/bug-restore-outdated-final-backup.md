# A final backup counted after its replica had rejoined

**Found** by a model-run reviewer.

**Symptom.** By reading: a retired replica rejoins on an empty disk and votes again. Its old final backup still counts toward the 3 that prove prepared blocks safe.

**Cause.** Only restores and key replacements marked a final backup as outdated.

**Fix.** A rejoin needs a block 7 epochs later, so a backup whose certificate is that far behind the highest does not count. Entered epochs would detect more, but are unsigned, so one liar could force a lossy cut. An intact replica that has missed 7 leader changes no longer counts either.

**Test.** `RestartChoiceTest.countsNoFinalBackupWhoseReplicaMayHaveRejoinedSince`.
