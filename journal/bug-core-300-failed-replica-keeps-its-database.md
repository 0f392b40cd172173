# A replica that failed in a shared process kept its database open

**Found** by a model-run tester.

**Symptom.** After a disk error during a rebuild, the replica could not start again until its neighbors stopped: RocksDB's `LOCK` was still held.

**Cause.** Closing the store wrote the batches of open row writers. That throws once RocksDB has a background error, so the database was never released, and nothing logged the exception.

**Fix.** The store discards those batches, as a crash would. A failed close is logged.

**Test.** `RocksStateStoreTest.closesAfterADiskErrorInADownloadedDatabase`.
