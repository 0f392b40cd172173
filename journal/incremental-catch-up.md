# Catch-up by changes, and history after the vote

## The problem

The log keeps 128 MiB, which is about 4 minutes at the design load. A replica that missed more downloaded the whole state, about 170 GB at the default retention, and did not vote meanwhile.

## Sending what was missed

| option | outcome |
| --- | --- |
| Keep hours of blocks | Rejected on paper. It needs no new message, but blocks carry the losing branches and are larger than their results. The log would stop recycling segments, a restart and a backup would have to skip most of it, and a longer absence would still cost everything. |
| Compare the chunk digests with the local rows | Rejected on paper. Six peers would scan the whole live state, and names are random, so nearly every chunk of today's decisions differs. |
| A sorted list of changed keys in each checkpoint | Not built. It is cheaper to write, but repeats a busy page at every flush, and needs the keys of a whole flush in memory. |
| An empty row for each changed key and interval of blocks | Chosen. RocksDB removes the repetitions, and a set needs no canonical order. |

A source presents the index rows with their keys' current values, so manifests, chunks, fragments, rate limits and the defenses against liars are those of a [snapshot](snapshot-transfer.md).
The recipient applies them to a clone of hard links, which keeps the installation atomic. It also checks that the first new receipt extends its own, because a full snapshot used to replace a state from a dropped history without anyone noticing.

The index costs CPU time on the store's threads. At 600 decisions/s on a shared machine, they used 23.4 and 24.4 us for each commit with it, and 16.1 and 18.7 us without, of about 900 us for the whole replica.

## Voting before the history

The decision index is part of the live state. Leaving it out would need a proof of absence for every new decision, from 3 peers and before each vote, or a Merkle structure on the commit path. With it, P1 needs no new argument.
The price is that the live state is 34 to 36% of the whole under the port mix. By extrapolation, an empty disk at the default retention votes after about 60 GB and 40 minutes, instead of 170 GB.

Only an ordered read of history or applied effects, and a restore, execute old results.

| option | outcome |
| --- | --- |
| Fetch the result during execution | Rejected on paper. Execution is synchronous, and the rows that a read needs depend on pruning by blocks that are not yet executed. |
| Refuse ordered reads of old results by a rule | Rejected on paper. It would take a feature from healthy groups. |
| Keep such a block out of the chain, and continue from a later checkpoint's changes | Chosen. To agreement it looks like a lost message. |

An honest client orders a read only after 5 replicas have answered it. The guess that it therefore cannot stall a group whose quorum needs the replica was wrong in three ways:

| case | fix |
| --- | --- |
| The restore of one group orders inspections in the others, and every step of a restore was refused. | Only the import of a commit reads results. |
| The replica answered a read of applied effects, and refused it once the decision was queued or pruned. | It checks a queued commit's locations, and trusts pruning that is stored. |
| One of the 5 fails after its answer. The read stayed in the pools after its client's timeout: a simulated group changed epoch 7 times in 6 s, and did not recover. | An ordered read expires after two epochs. |

A faulty coordinator can still stall such a group until the backfill ends, so the replica counts among the 2 faulty members until then. Fetching a refused block's results first would end that, and was not built.

Old results could be verified from one peer, along the receipts' hash chain. That would need a second mechanism for fragments and for withheld proofs, so history uses manifests too, and needs 3 peers that have it.

## Measurements

`bin/measure-catch-up`, on a virtual machine with 8 cores and one disk, one run each. Replica 5 lied in both, and both passed `check`. The caches total 192 MiB.

| state | absence of 60 s | empty disk: live state | history complete, with a `SIGKILL` | commit p99 during the absence; afterwards |
| --- | --- | --- | --- | --- |
| 1,151 MiB | 24.3 MB in 3.5 s, votes after 10 s | 437 MB in 16.9 s, votes after 24 s | 68 s | 26.6; 28.7 ms |
| 2,338 MiB | 24.7 MB in 4.4 s, votes after 12 s | 841 MB in 33.6 s, votes after 38 s | 111 s | 17.4; 20.5 ms |

Transfers run near `snapshot_bytes_per_second`, which a source's manifest and chunks share. The changes cost 2.7 kB for each missed decision, against 1.2 kB in the state, since they include the whole first interval. Absences of hours were not measured.
