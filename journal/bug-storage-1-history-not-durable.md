# A fetched history was reported before it was on disk

**Found** by a model-run tester of storage.

**Symptom.** Six followers of an idle group were rebuilt in turn, each until `/readyz` was 200. After a SIGKILL of all 7, none of the six had its history, and one copy is too few to fetch it.

**Cause.** The backfill wrote its rows and deleted the boundary in the memtable of a database without a write-ahead log. Only a checkpoint flushed it, and an idle group takes none.

**Fix.** `HistoryBackfill` calls `StateStore.flushRows` after the last range. The status, the metric, `/readyz` and snapshot offers count the history as missing until that flush has ended.

**Test.** `CatchUpScenarioTest.keepsTheHistoryThatItHasReportedAsCompleteAcrossAPowerLoss`, `RocksStateStoreTest.flushesTheRowsOfAWriterOnRequest`.

**Cost.** One flush for each backfill.
