# Each flush left two files until pruning

Found by a model-run tester of the core: 11,784 files after about 5,800 flushes.

**Cause.** The outbox's keys ascend. Until pruning starts, its tables do not overlap, so compactions moved them and merged none. Each flush also writes a blob file.

**Measured.** A process with only the database opened generated files for a week of flushes at the defaults. Each column is one run.

| | 60,480 tables and blob files each | the tables merged |
| --- | --- | --- |
| growth of anonymous memory after 16 flushes | 216 MiB | 144 MiB |
| opening and checking | 2.2 s | 1.2 s |
| a flush | 85 to 167 ms | 35 to 55 ms |
| a clone, which blocks a lagging replica's event loop | 3.6 s | 1.3 s |
| manifest | 6 MB | 0.7 MB |

No flush rewrote the manifest. Merging all tables at once took 21 s. A backup of that many files was not measured.

**Fix.** A flush adds a tombstone below the outbox's rows, so that its table overlaps the earlier ones, as it does once pruning runs. No row changes.

**Test.** `RocksStateStoreTest.mergesTheOutboxTablesOfSmallFlushes` failed before, with 45 tables. On processes, a replica had 3 tables beside 2,020 blob files, and a catch-up by changes, a backup and `check` passed.

**Cost.** Every fourth flush rewrites the outbox's base level, whose target is 16 MiB, also before pruning starts. Existing small tables in a lower level stay until a compaction reaches them.

**Still open.** The blob files remain, and their memory is outside the replica's budget: `boundsTheBlobFilesOfSmallFlushes` is expected to fail. Storing a small flush's values in its table was not built.
Compactions would then rewrite results, and nothing limits a compaction's tables to the free space.
Keeping results below 64 KiB in tables was tried, and passes that test. It was not merged: compactions would rewrite most results of a lightly loaded group, and larger blocks still leave a file for each flush.

**An attempt to limit compactions.** RocksDB's `SstFileManager` was given the free space at each flush, so that it defers a compaction that does not fit. With 4 MiB free and 11 MB of tables whose rows were all deleted,
the compaction never ran, since it is judged by its input. The store's 36th flush had not finished after 40 s. That replaces an exit with a hang and keeps pruning from freeing space, so it was not merged.
