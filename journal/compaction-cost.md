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
