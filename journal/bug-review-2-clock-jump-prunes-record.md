# A jump of the ledger's clock deleted its record

Found by a model-run reviewer of the suggested fixes. The ledger's clock was 8 days ahead for 5 s. A later `accept-restore` found
the record pruned, and with `--ignore-unreachable` lost every effect.

**Cause.** `GroupLedger.pruneRecord` compared the segments' modification times with the wall clock.

**Fix.** Each entry holds the journal's total running time, by the monotonic clock. A segment is deleted once the retention has
passed on that count.

**Test.** `GroupLedgerTest.prunesByRunningTimeAcrossRestartsWhateverTheWallClockSays`.

**Cost.** Downtime does not count, so a record can stay longer. Segments of earlier releases stay for one retention period of
running time after the upgrade. Entries have a new field.
