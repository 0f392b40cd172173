# The state's compactions ran seven times

## How it showed

Compactions took 9% of the replicas' CPU time in a minute that included one, and [an earlier ramp](decision-cost.md#the-local-terminal) lost half of its rate while they ran.
A throwaway build logged RocksDB's jobs in two groups at up to 3,000 decisions/s. This is one replica's `default` family in 166 s:

| reason | jobs | input of each, MB |
| --- | --- | --- |
| 14 tables in level 0 | 1 | 46 |
| forced collection of blob files | 5 | 22.6 |
| a last-level table whose older views have closed | 1 | 22.5 |

Together they read 2.5 million keys, of which the first job had about 0.5 million, and took 1.9 s of CPU time. All flushes took 0.5 s, and the outbox's compactions 0.9 s.

- **Blob files.** Most of their content is garbage within a minute: hot lease pages, redo rows and remembered votes. A forced collection copies only the oldest quarter of the files, so it repeats until the rest is clean.
  Each time it rewrote the one table that refers to them, to move 0.5 MB. That table also held every decision and the change index.
- **Views.** A replica always holds the views of its last checkpoints, so each compaction into the last level keeps some sequence numbers, and RocksDB rewrites the table seconds later to clear them.

## Options

| option | verdict |
| --- | --- |
| No forced collection | Pages in a lower level would keep old blob files, without a bound. |
| Collect all files at once while they are small | It helps only until the live pages exceed what one compaction may copy. Not built. |
| **A table for each key space** | The collections still repeat, on tables of pointers. It adds about one table for each key space and level. |
| **Delay the rewrite of a last-level table by 10 minutes** | Only for the state. In the outbox, that rewrite frees pruned results. |
| Compress the outbox at its flush | RocksDB would still rewrite each table in the last level, and so compress it twice. Not built. |
| Ingest the outbox's tables | They would be durable ahead of the state, which views and backups do not allow. Not built. |

`CompactionCostTest` covers both changes.

## Gain

In the same two groups, a compaction and its rewrites now read 0.63 million keys in 0.66 s, for a first job of 0.55 million. That is one run, on a more loaded machine.

For a larger state, a throwaway driver made 144 flushes with the key spaces and sizes of a recorded group at 7,000/s in four groups, and synthetic values: 11 million keys and about 0.9 GB in all.
It waited for the compactions after each flush. Cells are single runs at a load average of 50 to 100; the key counts do not depend on that load.

| options | sequential names: compaction CPU time, s; million keys written | random names |
| --- | --- | --- |
| before | 55.8; 95 | 52.5; 88 |
| the delay alone | 38.3; 68 | |
| a table for each key space alone | 34.5; 66 | |
| **both** | 32.5; 60, and 29.8 in a repeat | 36.2; 57 |
| both, and a base level of 64 MiB | 30.3; 62 | 36.3; 64 |
| both, and tables of 16 MiB | 31.0; 60 | |
| both, a base level of 96 MiB and tables of 16 MiB | 24.9; 52 | 26.6; 51 |

The last row was not taken: it saves about 0.5% of a replica's CPU time, and has three times the files. With both changes, blob files were 22% larger at the end with sequential names, and equal with random ones. They vary by more between two collections.

Half of the remaining keys are the change index, which has a row for each changed key. Packing those rows would change what peers send in a catch-up, and was not built.

## Memtables

RocksDB allocated them in blocks of 1 MiB, above the launcher's mmap threshold, so every page of every memtable was faulted in anew: 1.1% of a saturated profile.
With blocks of 256 KiB, the profile has no such faults above 0.25%. In a replay the checkpoint thread took 9.5 and 9.0 us a commit, against 10.4 and 9.5.
