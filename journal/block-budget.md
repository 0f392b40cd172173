# The block budget and the quotas

## The problem

A block was limited to 4 MiB and 1,024 requests. But an effect can take 12 bytes on the wire, and change a 10 KiB page or pin a 1 KiB resource. The quotas counted the
same wire bytes, so commits queued behind one reservation gave a stream page of 17.6 MB, above the frame limit.

## Choices

**Check before a request, charge after it.** Stopping in the middle would need an undo, and a request above the budget could never commit. The limits on branches and effects
already bound one request.

**Charge what the replicated state shows.** Store reads are the real cost, but differ between replicas. So each effect pays as if it missed the cache, and changes pay their bytes.

**A sender may use as much as is left.** Equal shares would refuse a large batch in a block of 40 senders that otherwise use nothing. First come, first served lets one sender
take everything. This rule needs no knowledge of the later senders. Several greedy senders in a row still exhaust it, so a reserve admits each sender's first request. The same class,
`SharedCapacity`, divides the request pool and the memory for votes.

**Bound what can queue.** Draining a queue over several blocks would keep each block small, but needs blocks in an idle group and a new state for reads. The quotas now count
effects too. A settlement can still change 84,000 pages, which is slow but fits in memory because pages spill. Results travel in fragments, which stored blocks needed in any case.

## What failed

Counting effects made a latent livelock easy to reach. With 4,000 cross-group decisions of 64 ledger lines on shared accounts, reservations filled each coordinator's quota in both groups.
Each home then released the commit for lack of quota, and a new reservation took the space. 75 decisions committed in the first 17 s. Commits now have a third of each limit to themselves.
The first fix took that room out of `reservation_quota_bytes`, which broke its documented meaning and a test.

## Results

Two groups on 5 cores that other work shared, at a load average of 75 to 100 on 32 cores. The times say little.

| workload | 0.1.0 | now |
| --- | --- | --- |
| 620 reserved parts of 256 releases, then 256 acquires of the whole range | reported to stop the group for hours | 64 are reserved, and the group commits afterwards. |
| four coordinators queue parts of 256 effects behind one reservation | 2,508 queue, and delivery stops. | 255 queued, before commits got their own room. |
| the stored block of that run | | The ledger passes it, and an empty replica installs a snapshot with it in 3 s. |
| the 4,000 cross-group decisions, in a warm cluster | None commits in the first 12 s, and all by 26 s. | 610 and 1,789 commit in 12 s, and all by 25 s and 15 s. |

Many of those calls still time out once and are repeated. In a cold cluster neither version committed any of them for 22 s. There were 5 leader changes in two runs of 0.1.0, and 3 in three runs now.

[A limit in the client](attempt-limit.md) later addressed that burst.

## Reads of applied effects

A part can be applied in one block for each of its 256 resources, and a read fetched each of those blocks whole. A test with 20 resources counted 20 block reads.
A page limit would have needed a cursor in every compensation. Instead the third and later results leave their versions in small rows, and the test counts 2.
Commits of release 0.1.0 and results that a restore reinstates have no such rows.
