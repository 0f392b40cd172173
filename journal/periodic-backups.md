# Periodic, incremental backups

A backup was a full copy, 170 GB for each of 200 groups, and an operator had to start it and delete the old ones.

| option | result |
| --- | --- |
| RocksDB's `BackupEngine` | It needs the open database, so it would run inside the replica. It is a second format, without the log. |
| A chain of deltas | Expiry and `restore` must follow the chain, and one damaged link loses all later backups. |
| Hard links to the previous backup's tables | Chosen. Each backup keeps format 1 and is complete, so `restore` is unchanged, and expiry is the deletion of a directory. |

A table counts as unchanged if its path, size and modification time are those of the earlier copy. The name alone is not enough, because a rebuilt database repeats names.

Linked backups share damage. So each run checks the digest of every file that it links, copies a damaged one again, and verifies the whole result before anything expires. That keeps the reads of a full backup, and saves only the writes and the space.

| run | rows | size | written | wall time | CPU time |
| --- | --- | --- | --- | --- | --- |
| first | 6,000,000 | 1,592 MB | 1,592 MB | 4.3 s | 3.8 s |
| second | 6,080,000 | 1,613 MB | 21 MB | 3.2 s | 3.2 s |
| third | 6,160,000 | 1,634 MB | 21 MB | 3.1 s | 3.0 s |
| fourth | 6,240,000 | 1,656 MB | 21 MB | 3.4 s | 3.3 s |

This is one series of `BackupSeries.addBackup` calls on an open store, on a busy 32-core machine, with the files in the page cache. The rows had 250 random bytes and ascending keys, which is the best case: compaction rewrote no old table. Uneven updates and a state of 170 GB were not measured.

Only a ready replica is a source. Copies of a stopped one would reset the age metric, and would in time replace every older backup during an outage.
