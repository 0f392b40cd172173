# A gateway's launches exceeded their share of the heap (review/421)

**Found by** a model-run tester, as a lead. On 12 groups, 51,419 launches of 16 one-effect branches left 523 MB live in a heap of 805 MB, and the budget of 201 MB
still had room. The gateway did not exit in that run.

**Cause.** A launch counted as its JSON plus 2 KiB, but each part has objects that exceed a small effect's JSON. The status page's log of runs had no limit in bytes.

**Fix.** Each zone of each branch counts as 256 more bytes. The log drops its oldest decisions above 33 million characters. The same load now gets 429 after 27,329 launches,
with 305 MB live in the whole process. The count remains an estimate.

**Test.** `LaunchRegistryTest.countsEachZoneOfEachBranch` and `BranchLogTest.dropsTheOldestDecisionAtTheLimitOfAllTexts`.

**Cost.** Fewer launches fit: under half as many of this shape.
