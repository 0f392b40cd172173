# One coordinator could use up what all share

Admitted in [page-loads.md](page-loads.md), [frame-limits.md](frame-limits.md) and
[resolve-authorization.md](resolve-authorization.md). A model-run fixer tried each case.

## Measurements

One coordinator sent its own frames to the 7 processes of a group, with 16 batches in flight. Another started up to 20 small commits
a second through a gateway. None of those failed. All shared 10 cores of a machine with a load average of 30 to 90, and each row is one run.

| the first coordinator's load | seconds | the other's p50, p99 in ms | epochs passed |
| --- | --- | --- | --- |
| none | 15 | 17, 59 | 0 |
| 7.3 million status requests | 15 | 36, 107 | 0 |
| 960,000 refused requests, which added 80 MiB to each disk | 15 | 39, 118 | 0 |
| 925,000 aborts, which added 135 MiB | 15 | 21, 69 | 0 |
| batches of 65,536 receipts | 60 | 552, 1,114 | 0 |
| `Finalize` with a wrong fifth signature | 60 | 1,003, 2,031 | 27 |
| the same, after the fix | 60 | 481, 842 | 2 |
| 256 random bookings in each commit, without launches, among 4.9 million leases | 40 | 60, 4,846 | 10 |
| the same among 3.9 million, at a load average of 71 | 120 | 1,461, 6,398 | 32 |

The last case stays slow, and deposes leaders. A page costs the same units whether or not it is cached, so a lower limit would also
refuse the blocks of a saturated group. Pacing at admission would not shorten the single block that causes the change. Neither was built.
`SharedCostTest.loadsAtMostASecondOfPagesForOneSenderInABlock` is expected to fail: one block loads 6,912 pages. It shows the cause, and no leader change.
Tripling a page's cost was tried, and passes that test. It was not merged: it cuts every sender's lease effects in a block from about 9,800 to 3,800, also when their pages are cached,
and that many loads still take about a second at `page_load_rate`, well above the leader timeout.
Charging only the pages that are unchanged since the last flush was rejected on paper. That is deterministic, but after a flush it counts every page of a saturated group: an estimated 1,000 in a block of 12 ms, which is also all that can be loaded within the leader timeout.

## Fixes

**Proofs.** `Finalize` and age proofs cost no budget, and an invalid proof cost it once however often it was verified. Under rules
version 3 each counts, at 8 times the units: one sender gets 192 proofs in a block, not 1,024 or more. Past that, `Finalize` is refused,
which strands nothing, since replicas order verdicts themselves. Test: `BlockBudgetTest.limitsTheProofsThatOneSenderHasVerifiedInABlock`.
Cost: a block with more distinct proofs of one coordinator releases its later attempts for a retry.

**Tombstones.** After one coordinator had filled the 131,072 entries, another's attempt that arrived after its own abort was
reserved until it was resolved. A sender's own verdicts now count against it. Those that replicas forward name no coordinator, so past
8,192 entries new ones last 1 s instead of 30, and only the verdicts of one second can add up. Test: `TombstoneLimitTest`. Cost: under
such load, an attempt that arrives over 1 s after its verdict is reserved, and then resolved as before. A burst of 131,072 forwarded verdicts within a second
still reached the limit, which `SharedCostTest.declinesALateAttemptAfterABurstOfAnotherCoordinatorsForwardedVerdicts` showed.
Halving the lifetime each time that the count doubles, from 1 s to 125 ms, was tried, and that test still failed: its burst takes a few blocks, so nothing expires during it.
Evicting the oldest tombstone was first rejected: a checkpoint's records share one row, so a restart would bring an evicted one back, and the replicas would diverge.

Under rules version 4, the short-lived tombstones of forwarded verdicts are a queue of 8 MiB, which replaces their limit of 131,072. All last exactly 1 s, so they expire in the order of their eviction.
A record is then evicted if and only if it and its successors exceed 8 MiB, and those successors outlive it. So a restart that adds the stored records in order repeats each eviction, and no row records one.
That test now passes unchanged, and `TombstoneLimitTest.evictsTheSameTombstonesAfterARestartAndStillReleasesALateAttempt` covers the restart.
Cost: above about 40,000 forwarded verdicts a second, a tombstone lasts for that many verdicts instead of 1 s. Naming the coordinator in the verdict was rejected on paper: it changes every certificate, and one coordinator may abort another's decision.

**The disk's reserve.** A nearly full group still ordered every `Resolve` and `Finalize`, and the client resolves each refused
commit. So plain retries stored results until the writes would fail and the replicas exit. Coordinators now have shares
(`DiskReserve`) of the last quarter of `min_free_disk_bytes`. At first they began at the setting itself, which was [too early](bug-api-40-low-disk-fails-lookups-again.md). Test: `DiskReserveScenarioTest`.
Past its share, a coordinator's lookups are [answered from stored blocks](bug-api-40-low-disk-fails-lookups-again.md).

## What stayed open

One coordinator can fill the disk above the reserve, and every coordinator's commits are then refused. Not ordering refused requests would
gain nothing, since valid aborts fill it faster, and they must be kept for the retention. No rule can decide this from the requests. If that
coordinator is the only one, on a disk that is sized for its load, all must be accepted. If a second one starts later, the same requests
should have been refused. Only a quota that the operator sets tells the two apart, and that is a new feature.
That was wrong: see [the disk quota](disk-quota.md).
