# After a restore, the record showed skipped commands as delivered

Found by a model-run tester of the APIs. A recovery skipped 5 commands, and a restore then replaced their blocks. The record lost
their `skipped_command` lines, and listed them only in the reinstated deliveries.

**Cause.** The lines were derived from an entry's results, which the record omits for replaced blocks.

**Fix.** `JournalView` keeps the skipped commands of a replaced entry, as it keeps its refusals. `external record` omits
them from the reinstated deliveries, unless `--from-sequence` starts after their lines.

**Test.** `RestoredCommandsTest.keepsTheSkippedCommandsOfReplacedBlocksInTheRecord` and `LedgerJsonTest`.

**Cost.** One more field in a page of the record. The journal is unchanged.
