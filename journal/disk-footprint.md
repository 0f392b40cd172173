# Bytes and files on disk

## The problem

A week at 150 decisions/s was estimated at 170 GB, and left one blob file for each of its 60,480 flushes in each column family.

## Where the bytes are

One replica after about 182,000 decisions of the port mix at up to 3,500/s, under protocol version 4. The ratios are for 12 MiB of each key space in one table with 16 KiB blocks.

| key space | bytes for each decision | uncompressed table | LZ4 | Zstandard 1 | LZ4 of each row alone |
| --- | --- | --- | --- | --- | --- |
| results | 769 | 1.00 | 0.53 | 0.47 | 0.53 |
| lease pages | 179 | 0.99 | 0.53 | 0.45 | 0.61 |
| decisions | 172 | 0.91 | 0.72 | 0.69 | |
| change index | 56 | 0.39 | 0.12 | 0.08 | |
| history chunks | 38 | 0.93 | 0.80 | 0.61 | |

Weighted by these bytes, the chosen compression gives 0.63 kB for a decision instead of 1.16 kB, or 54%. That is computed from the samples; no long run has confirmed it.

Writing results took 0.7 ms of CPU time for each MB uncompressed, 2.1 with LZ4 and 4.0 with Zstandard. Blocks of 64 KiB gained 1% in size, and level 3 another 5%, so neither was taken.
The state's family has LZ4, because the event loop reads it and compactions rewrite it; Zstandard would save about 4% of the total there.

## The outbox

At the design load a block has one or two decisions, so most redundancy is between blocks. Results therefore moved from blob files into tables, which RocksDB can also merge.
[Tables had lost](state-store.md#the-outbox) for their write amplification, and it took three layouts to limit that.

One store received real rows in ascending order, with the last views held open. These are single runs on a machine with a load average above 100. CPU time is that of flushes and compactions.

| layout | 22 MB flushes of 30 kB rows: CPU ms/MB; bytes written for each byte | 2 MB flushes of 1.7 kB rows: CPU ms/MB; bytes written; files and MB |
| --- | --- | --- |
| blob files, as before | 2.6; 1.0 | 15.6; 1.5; 213 files and 414 MB for 400 MB |
| tables, each overlapping all earlier ones, with a 32 MiB uncompressed level | 14.1; 3.2 | 23.0; 5.1; 20 files and 210 MB for 400 MB |
| only small tables overlap, and only the previous one; a 96 MiB level | 9.3; 2.2 | 15.9; 3.9; 37 files and 444 MB for 800 MB, without pruning |
| the same without pruning, and with last-level tables of 32 MiB (chosen) | 6.8; 2.1 | |

The other runs pruned at every tenth flush; a replica prunes 64 times in its retention. At saturation the chosen layout costs about 3 us more for each decision, on threads of low priority.
A random read of a small old block takes 28 us instead of 15.

What RocksDB required:

- It rewrites a last-level table that was written while an older snapshot was open, and replicas always hold views. The uncompressed level is large so that its rows age first.
- With more levels, pruning's tombstones could wait behind tables that move for free, so a large multiplier leaves only one level above the last.
- Its estimate of pending compaction bytes then approaches the size of the last level, and would slow all writes from 64 GiB on. That limit is off for the outbox. Both points come from reasoning about its rules, not from a state of that size.

## Lease pages

At the design load a flush wrote a blob file of 0.4 to 0.8 MB, which lasts until compactions have moved every page in it. A flush below 4 MiB now keeps its pages in its table, and the compaction of level 0 writes one blob file for 9 to 15 flushes.
Larger flushes still separate their pages at once, which [page loads](page-loads.md) need.
