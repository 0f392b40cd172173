# Keeping a commit as long as its leases

## The problem

A [booking was forgotten after 7 days](bug-planner-1-booking-outlasts-retention.md) while it held its berth. Keeping it raises three questions:
how every group learns the last lease end, how a name is found among 400 dates, and how a compensation commits under a date that every group refuses.

## The lease end

The home sees only the digests of other groups' parts, and a group with only a fee sees no lease at all. So each vote reports its part's last lease end, and the verdict has the highest.
A value that the coordinator declares would have needed a check in every group, for the same result.

It was first a field of the outcome. A test of restores then failed: a home that completes an attempt without its lost votes could not repeat the same outcome, and two outcomes are evidence of a fork.
It is now beside the outcome. Whoever does not know it assumes 400 days.

A later release does not shorten the time, so `retained_until` never falls. A decision that only releases a lease has the plain retention.

## The rows

Only the last layout was built.

| layout | drawback |
| --- | --- |
| By date, as before | A search by name takes up to 400 lookups. |
| By expiry, in intervals of growing length | Still 8 to 14 lookups. |
| By retention date, with an index by name | One more row and change-index row for each decision, and the index needs single deletions anyway. |
| **By name** | Single deletions instead of a range, and no Bloom filter for each date: every new decision cost one lookup in the store, until [a filter of all names](decision-cost.md) was added. |

A compaction filter would delete for free, but replicas must have equal rows. A sweep on the store's thread would depend on which checkpoints are visible there.
So the engine sweeps, over a view that merges the store with its unstored checkpoints. Deletion is only physical: a row is absent from the moment that its retention date is pruned.

A compensation shares the row of its original. With a row of its own, an abort of the compensation that preceded the commit would have expired first.

## Compensating under an old date

Watermarks and unrecorded releases rely on a date never becoming acceptable again. Reading the retention date from the original's row would break that,
since the row can appear after such a release. So the attempt names the retention date, every group uses it in place of the date, and the home checks it against its row.

## Earlier commits

Their effects are only in blocks, so they must be copied before pruning. The first version did that at each checkpoint. But a replica that is still fetching its history
could then execute no block at all. As an ordered request, a step is admitted only while 5 replicas have the history.

That version also read each single-group commit's leases, to keep it for less than 400 days. Every lookup of such a commit would have read a block, so all get 400 days.

## Cost

One group held 50,000 decisions on each of 8 dates and was restarted. Runs of 100,000 commits, each of a lease and a ledger line, alternated between the two builds.
The machine was heavily loaded, so only neighbouring runs compare. Each cell is the CPU time of one replica for a decision, in µs.

| date, lease | 0.2.0 | by name |
| --- | --- | --- |
| explicit, past | 48, 54, 66, 70 | 56, 44, 70, 117 |
| implicit, past | 97, 102, 190, 115 | 46, 68, 78, 62 |
| implicit, future | 124, 156, 222, 171 | 50, 116, 74, 73 |

After 1.8 million commits, of which 0.5 million had a future lease, the cluster directories took 8.4 and 9.2 GiB. The copies of effects probably explain the difference.
Not measured: the sweep, the migration, and a group that was never restarted, in which 0.2.0's Bloom filters save every lookup. `benchmark` books only past leases, so it makes no copies.
