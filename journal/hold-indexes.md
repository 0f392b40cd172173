# Indexes on holds

## The problem

Admission compared each part with every hold on its resources. A check of a lease window did so again for every lease in the window. With 158,720 leases whose
releases were reserved in 620 holds, one request with 128 acquires of the whole range was reported to take 93 s, and a batch has 256 requests.

## What admission already guarantees

The votes had to stay the same, since stored blocks replay with this code. Three facts make exact indexes simple:

- One decision's holds act as their union: the highest minimum balance, the largest debit, all windows. Leaving out the asking decision is then one subtraction.
- Different decisions never acquire overlapping windows or release the same lease, so sorted maps suffice. No interval tree is needed.
- Either all decisions on a resource write it, or all only expect its version. So any one of them shows a version conflict.

The index does not decide anything. It selects one rival for each kind of conflict, and the predicate that the scan uses tests those. The scan stays up to 16 held effects.

An index of released leases would still leave a step for each lease and acquire, 20 million for that request. So the index also remembers runs of consecutive released
leases. An insertion or a settled hold splits a run, and each step is taken once. The alternative was to stop after a fixed number of leases and answer `BLOCKED`.
That changes votes, so it could not help stored blocks.

## Results

That request now takes 0.10 s in a cold JVM and 0.04 s in a warm one.

`HoldWorkload` gave the same votes as release 0.1.0 for 30 seeds of 1,000 attempts. Of six deliberate faults in the index, it caught five within 12 seeds. It missed
a run that includes the decision's own release, which has a test of its own. The workload's first form almost never failed a balance, and was changed to draw minimums near the balance.

The engine's CPU time to reserve and finalize a part of 14 effects, with 0 to 2 other holds on each resource. Each figure is the best of 100 passes, on a busy machine; the ranges cover two runs.

| effects | 0.1.0, us | now, us |
| --- | --- | --- |
| ledger lines | 7.6 to 8.5 | 8.4 to 9.2 |
| half of them leases | 9.7 to 10.2 | 10.7 to 13.3 |

The goal was no cost at all, and it is missed. The figures include the block budget and lease origins, which were not timed separately. In a profile, adding and removing holds has under 3% of the samples.

Under load, scans and index updates later took 3% of a replica's CPU time, so [a summary](replica-cpu.md#changes) now answers most queries first.
