# Which lease a compensation releases

## The problem

Three reproductions on release 0.1.0 gave wrong answers.

- A leases [100, 200), B releases it, and C leases [100, 900) for the same holder. Compensating A deleted C's lease, because a release names only a start and a holder.
- A compensation repeated after 12 s was `INFEASIBLE`. The participant voted on a lease that the first call had released, and the client never asked the home group.
- 256 ledger lines, one of them −2^63, could not be compensated. Nor could a future-dated decision whose block was pruned.

## Lease identity

Only the last option was built. The others were rejected on paper.

| option | drawback |
| --- | --- |
| Compare the lease's end too | C can have the same window. |
| Check the history in the client | The lease can be replaced between the check and the commit. |
| The same, with `expect_version` | It never commits on a busy berth, and reads up to 7 days of history. |
| A row for each release | One more write on the commit path, for a rare call. |
| An origin in each lease, and the engine reads the original's result | Each attempt reads a block from the store during execution. |
| **An origin in each lease, named by the attempt** | 8 bytes a cached lease. A result grows by 1 byte for an acquire and up to 8 for a release. |

The origin is the commit timestamp. The resource's version would be shorter, but a queued commit changes the calendar before it has a version. The origin
lies beside the holder, so a search and an insertion's move touch the same slots as before. The groups trust the coordinator to name the right origin, since it may release any of these leases anyway.

The first design gave a restored lease the compensation's timestamp. That breaks undoing in reverse order, which 0.1.0 allowed: after compensating B, A must be compensable. So a result records
the origins of released leases, and the compensation restores them.

The first check of origins looked only at committed leases. Between the commit of B's compensation at its home and its `Finalize`, a participant then voted `INFEASIBLE` on A's,
although B's caller already had `REVERSED`. The vote is now `BLOCKED` while another decision has reserved a lease with that start and holder.

Leases from 0.1.0 all have the origin 0, so for them the client reads the history. That cannot race, because no new commit creates the origin 0, not even a restoration: a lease that still has it
is the one that the history showed.

## The largest reversal

256 accounts with −2^63 each need 512 lines. Netting does not help across accounts. Doubling the limits fails too: with the longest names the lines alone take 69 kB, and a part's offsets have 16 bits. A new effect type
for +2^63 would break every consumer. So one record decodes as two ordinary lines, and only parts that did not fit before use it. Existing parts keep their digests.

## Future dates

Holding back block pruning would let one decision dated 7 days ahead double a replica's disk use. Such a commit stores a copy of its result under its date instead. Other commits pay one comparison.

## Evidence

A cluster of 0.1.0 committed A, B and C with identical windows, and 256 lines of −2^63. After a kill and an upgrade, compensating A, C, A, B, A gave `INFEASIBLE`, `REVERSED`, `INFEASIBLE`, `REVERSED`, `REVERSED`.
The ledger applied all 512 reversing lines with no violation. The effect of origins on throughput was not measured.
