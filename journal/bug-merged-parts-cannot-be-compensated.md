# A commit whose parts a move had merged could not be compensated

**Found by** a model-run tester, with [the retry of such a commit](bug-zone-move-retry-of-merged-parts.md). The reversal of 95 KB in one group got `INVALID_ARGUMENT`.

**Cause.** A compensation has one part for each group, of at most 64 KiB.

**Options.** A larger part changes its 16-bit offsets, and every frame, row and ledger record that holds one. Two parts in one group change every vote. But most of the size is memos, of up to 1,024 bytes each: without them an effect counts at most 284 bytes, and a ledger line 156.

**Fix.** The client halves the longest memos of an oversized part until it fits. The original keeps its whole memos. A call that meets the move starts again with the new shard map. This works under protocol version 4 too.

**Still open.** More than 230 leases whose resource and holder average over 228 of the possible 256 bytes do not fit. Two further options were worked out, and not built:
- Counting the encoded bytes instead of 28 for each effect fits the test's 65,024 bytes, but not the 67 KB of the longest names. It only moves the threshold.
- A limit of 72 KiB for compensations covers every case by size. But the string table can then take 66,048 bytes, beyond its 16-bit offsets, and three wire fields limit a part to 64 KiB in every version.

**Tests.** `MovedZoneClientScenarioTest.compensatesPartsThatAMoveMergesBeyondTheLimit`. `compensatesLeasesWithLongNamesThatAMoveMergesBeyondTheLimit` is expected to fail.
