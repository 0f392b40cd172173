# An import of line pairs halted every replica (review/3)

**Found by** a model-run reviewer of the suggested fixes.

**Symptom.** `accept-restore` halted all 7 replicas when it reinstated the commit of
[stress/1](bug-stress-1-line-pair-halts-group.md), so a restore was no way out of that bug.

**Cause.** `CommitImport.resolveEffects` encoded the part's writes with the client's encoder, which throws above the size
limit. With short memos, the result had more than 256 records, and the decoder threw.

**Fix.** It uses `PartCodec.encodeSubset`. The bytes, which the redo log stores, are unchanged wherever the old ones were a
valid part, so this needs no rules version.

**Test.** `WirePartTest.readsAndImportsLinePairsOfVersion2`, and the import of the generated parts in the same class.

**Cost.** None.
