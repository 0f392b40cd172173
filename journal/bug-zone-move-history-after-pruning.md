# A moved resource's history was empty once its source had pruned

**Found by** a model-run tester, on real processes and without a fault. One retention period after a move, a history read from version 1 returned no entry and `has_more: false`, although the target had later versions.
After a move back it returned no entry, `has_more: true` and no `next_version`.

**Cause.** A group answers only for the versions that it has given. If it had pruned them all, the client returned that empty page as it was.

**Fix.** After a page with only pruned versions, `HistoryReader` reads on from the next version, through as many groups as needed, and reports the highest pruned version.

**Test.** `MovedZoneClientScenarioTest.continuesAHistoryAfterTheVersionsThatTheSourceHasPruned`.
