# A replica that left a shared process kept its database open

Found by a model-run tester, in two forms. After a failed directory sync at its start, the replica's next process could not get RocksDB's lock until the whole host was stopped.
After a full disk in a snapshot's last flush, the abandoned database recovered by itself, and wrote into the directory of the replica's next run, which then discarded its state as damaged.

**Cause.** A database belonged to whichever variable held it last, so every `throw` between two owners leaked it. While a failure ended the process, that did not matter.
Reading found more such paths: a failed `selectDatabase`, a failed `readSequence`, a replaced database whose release was queued behind a failed task, the log's segments after a failed start, and the spill file.
The provisional store's native memory was never freed either.

**Fix.** `StateDirectory` opens every database, and closes all that are still open when the store closes or fails to start. It deletes none, since a failed `selectDatabase` may already have renamed `current`.
The event loop frees the provisional store as it ends, because its arenas are confined to that thread. Adding a `catch` to each path was the alternative, and is how the bug arose.

**Tests.** `StoreCleanupTest` makes each path fail and then looks at the process's open files. `ProvisionalStoreTest.freesItsLiveAndFencedSegmentsAtItsEnd`, `AdmissionTest.runsACloseHandlerOnItsLoopAfterAnAbort`.
