# Snapshot transfer

## Problem

A replica receives 10 to 20 GB a day and keeps 7 days, so a snapshot can exceed 100 GB, on a machine with
4 GiB. Two of the six sources may lie, and the group keeps committing during the transfer.

## Options

| option | outcome |
| --- | --- |
| Copy RocksDB's files from one peer | Rejected on paper. The files differ between replicas, so nobody can vouch for them. |
| A state root in each receipt | Rejected on paper. A Merkle structure costs hashes and writes for each decision, and the saturated budget is 28 us. |
| One manifest for the whole state | The first plan. At 256 KiB a chunk, 100 GB need about 28 MB of manifest, which exceeds a frame. Every peer must also scan everything before the first chunk moves, and one request from a liar starts that scan. |
| Three digests for each chunk, no manifest | Stateless, but a chunk's first key is known only from the previous chunk, so there is one round trip for each and no parallel sources. |
| A manifest in pages of 64 chunks | Chosen. Memory and the work for one request are bounded, the next page is computed while chunks move, and a chunk is read again while it is still in the page cache. |

The cost of the choice: all six peers scan the whole state, and three must stay up throughout.

## Commit proofs

A restored replica must serve consumers, so it needs old proofs, but replicas hold different valid proofs of
one block. Putting the proofs' sequences in the canonical rows would have been simplest, and would make every
transfer fail for good once honest replicas differed in one of them. Letting each source attach what it likes
lets a fast liar strip them. The manifest therefore has a non-canonical count for each chunk. The recipient
asks a peer with the highest count: a liar that claims too few is not asked, and one that claims too many is
excluded at its first reply. `SnapshotTransferTest` has both.

## Pins

A pin keeps the log from being truncated, so an unlimited one lets a liar fill its peers' disks. An idle timeout
is not enough, since the liar can keep asking. A pin's deadline grows only with manifest bytes beyond the
highest key requested so far, which bounds it by the size of the state. Only recent checkpoints can be pinned,
or two liars could pass an old one back and forth.

The pin must also outlive the download. Otherwise the peers drop the blocks after the snapshot just as the
recipient starts to fetch them, and a long transfer repeats forever.

## Measurement

One run, with a group, its client and the ledger on 7 shared cores at 400 decisions/s, and about 400 MiB of state.
A wiped replica first ran on a 120 MiB volume: it exited with status 1 and named the file that it could not write.
With space, it installed the snapshot in 16.1 s and voted 2.1 s later. No decision failed. p99 was 23.6 ms before,
77.8 ms during the transfer and 22.5 ms after; which of the recipient's cold JVM and the peers' scans caused that
was not isolated. A state larger than memory has not been transferred.

## Not solved

A liar can keep each peer reading at `snapshot_bytes_per_second`. The transfer later became [incremental](incremental-catch-up.md).
