# Bookings beyond the cache

## The problem

With 3.1 million leases of 128-byte holders, bookings of 100 leases in random gaps [stalled the group for seconds](late-proposals.md). The earlier guess was that blocks were too large.
A wall-clock profile showed the event loop 56% in launches and 10% in blocks: a slice of 128 KiB of launches read thousands of pages. The disk wrote 430 to 510 MB/s for 12 bookings a second, because a page of 9 KiB
was spilled, staged, applied and compacted for each new lease. Reads and the log's syncs waited behind that.

## Method

One group on a virtual machine with 8 cores and one disk, with 1,536 MiB for each replica. Each run fills a new cluster, and then keeps 64 bookings in flight for 40 s. The gaps are wide, so every booking is feasible.
Another coordinator starts 40 small commits a second. Each row is one run unless it lists several.

| build | bookings/s | the other coordinator's failed commits | its p50, p99 in ms |
| --- | --- | --- | --- |
| before | 12, 10, 13 | 72%, 78%, 67% | |
| pages in blob files | 14 | 76% | |
| also small pages, and launches that read pages limited to an eighth of the time | 36 | 27% | |
| also a flush at 20 MiB | 45 | none | 9, 652 |
| that, with RocksDB's writes limited to 48 MiB/s | 41 | none | 8, 613 |
| the early flush only for scattered changes | 36 | 12% | |
| that, without small pages | 28 | 26% | |
| that, without the limit on time | 43 | 33% | |
| that, with a quarter of the limit's burst | 38 | none | 14, 124 |
| 6,000 pages a second instead, without a burst | 54 | 6% | |
| also prefetching at replicas without hints | 55 | none | 86, 366 |
| that, without small pages, as in a state of 0.1.0 | 27 | none | 152, 476 |
| that, without blob files, at 6,000 and 3,000 pages a second | 43, 30 | 13%, 7% | |
| all changes, at 4,000 pages a second | 43, 36, 43 (100 s) | none, 11%, none | 15, 386; 27, 280 in the third |
| **final:** a coordinator counts as active for 30 s instead of 2 | 42, 42, 41, 42 | none | 22 to 35, 165 to 183 |
| final, with 5 pauses of the leader for 0.5 s | 62 | none | 51, 449 |

## Choices

- **No change suffices by itself.** A closed loop fills whatever capacity the others gain, so the launches must be paced. Without blob files, all 7 replicas compact at once and write 540 to 840 MB/s.
- **A rate, not a share of the time.** A share would also throttle a cold start, whose code is slow, and the burst that made up for that caused the worst stalls. A page above 3 KiB counts as several.
- **Prefetching.** Only 3 replicas run a frame's parts, in rotation. The others read the pages inside the block, and the rotation multiplied the limit.
- **An early flush only below two changes a page.** A fixed 20 MiB would undo the [deferred flush](engine-state.md) of a saturated group.
- **A flush at the upgrade.** Without it, a replica that restarted before the next flush repeated the commits of 0.1.0 with the smaller pages, and stored other rows than its peers. An engine test showed that.
- **Activity for 30 s.** One run stalled for 6 s after a leader change. The probable cause: a stalled client launches nothing, so the group seemed unshared and the pacing ended. That was not confirmed by a profile.
- **A limit on RocksDB's writes** gained nothing, and was dropped.
- **The budget charges 2,048 units for each lease effect.** Counting the pages that are really touched would depend on the occupancy cache. One sender's block now reads at most about 10,000 pages, instead of 49,000.
  A higher charge would refuse the blocks of a saturated group, whose pages are cached.

## Commits without a recent launch

A coordinator that sends its parts with the commit, or commits many bookings after their pages were evicted, met only the budget: 10,000 pages in every block.

- **A higher charge, only for large parts.** From rules version 5, a part's lookups beyond 32 cost 8,192 units. Ordinary parts of a saturated group cost what they did. A part over 2 KiB is no longer prefetched with its neighbors, which happened before the check of its budget.
  In `SharedCostTest` a block now takes 11 of 30 bookings. Without any cache a page can be read twice, so a charge of 6,656 still gave 4,352 reads.
- **A rate at admission.** The engine reports each block's page loads by sender, and `PageLoadDebts` refuses a sender beyond `page_load_rate`. A forwarded batch is never refused, since its follower would depose the leader.

Bursts of 100 launched bookings of 256 leases, with a cache of 4 MiB and a load average of 90 to 220 on 32 cores, so the times are rough:

| build | a burst takes | bookings that ended `UNKNOWN` | another coordinator's p50 |
| --- | --- | --- | --- |
| before, 3 runs | 1.5 to 10 s | 0, 26%, 0 | 266 to 673 ms |
| a rate without a burst, 2 runs | over 10 s | 49%, 54% | 21 and 103 ms |
| **a burst of 10 s**, 1 run | 3.8 and 5.5 s | 0 | 554 ms |

Without a burst, an honest planner pays twice, at its launches and at its commits, and times out. So one burst still slows the others while it lasts, and only a sustained load is refused. That case ran only in the simulator (`PageLoadScenarioTest`).

## Not solved

A faulty replica can forward a faulty coordinator's batches, which then meet only the budget.
Replicas still change leader about once a run, when one is silent for too long; so they do while the calendars are filled. The cause was not profiled.
Reading pages on another thread would free the event loop, and was not tried. The disk space of blob files was not measured over days.
