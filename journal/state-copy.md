# Starting a consumer from the current state

## Problem

A new consumer starts at block 1, so none could be added once a group had pruned anything.

## Options

| option | result |
| --- | --- |
| Give it a replica's snapshot | Rejected on paper. Resource rows lag behind a redo log and include queued commits, so every consumer would need the engine. |
| Serve reads from a pinned checkpoint | Rejected on paper. A replica would need a second engine in its memory. |
| **Read each resource at any time, and replay the blocks since the first read** | Chosen. It needs two small queries, and no state in the replicas. |

The replay repeats every lease effect, because the last effect on a start time decides it, whichever version a page was read at. It adds a ledger line only above
the version at which the balance was read. The list of names merges stored rows with cached resources, so that it does not depend on when a replica flushes.

The copy is held in memory, and takes one read for each resource and each 1,000 leases. Two groups with 833 resources each took 4.7 s, with the JVM's start. No large state was measured.
