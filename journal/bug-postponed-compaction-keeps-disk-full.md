# A postponed compaction kept the disks full

Found by a model-run tester, in 2 of 2 runs, before the release. One coordinator filled disks of 200 MiB with `min_free_disk_bytes` of 16 MiB. The group pruned its blocks, but kept 77 MiB of outbox tables beside 51 MiB of free space, and refused every commit from then on. Release 0.3.0 committed again after 37 s.

**Cause.** [A recent fix](bug-core-53-backlog-drain-fills-disk.md#tables) disabled a column family's compactions while their input exceeded the free space. That input includes pruned rows, which only the compaction frees.

**Fix.** No compaction waits. The estimate only refuses commits, which does not delay pruning. The other options were rejected on paper:

| option | drawback |
| --- | --- |
| Omit the tables below the oldest view's first row | It covers only the outbox. A level 0 table of the state mixes pruned and live key spaces. |
| Subtract all pruned bytes | Most are in the last level, so a compaction of live rows that does not fit would start. |
| Delete pruned tables without a compaction | RocksDB does not do that in level 0, and it ignores open views. |
| Read the input to count its live rows | Up to about 1 GiB for each estimate. It would be exact, and is the next thing to try. |

**Test.** `RocksStateStoreTest.deletesPrunedTablesThatExceedTheFreeSpace`, for both column families.

**Open again.** A compaction that does not fit stops the replica, as in 0.3.0. Admission now leaves room for it, so that takes another writer on the volume, or a burst between two estimates that exceeds `min_free_disk_bytes`.
`compactsTablesWithinTheFreeSpace` is expected to fail, and replaces `postponesACompactionUntilItsTablesFitOnTheDisk`.
