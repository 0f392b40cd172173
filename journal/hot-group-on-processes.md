# The hot group on local processes

## Problem

A hot group [collapsed on 500 machines](../docs/performance.md), and in the simulator with estimated costs, but not on 50 machines. A fix needed a reproduction on real processes that takes minutes.

`bin/measure-hot-group` runs 5 groups on 10 CPUs. 25 coordinators debit one account of group 0, and 4 send 20 decisions/s of the port mix each. Steps last 20 s here, and planners think for 0.5 to 1.5 s.

## What reproduces it

| group 0's CPU time, on 0.3.0 | result |
| --- | --- |
| The leader has a quarter of a core, and each follower a sixth. | No leader change up to 750 debits/s. 495/s commit, with a median of 2.7 s. Probably the followers' own lag extends their timeouts. |
| **Whoever leads has a seventh, and each follower a third.** | 6 to 11 leader changes at 150/s, and a collapse at 750/s. |

The second is the shape of the large run, where packets make a leader's host the busiest. Loopback hides that cost, so the script moves each new leader to the contended core.

- The leader's CPU saturates, and mostly on batches. At 150/s it ordered 252 batches/s. Throughput rises with latency, because batches grow, so a group has no single capacity.
- The queue is in the leader's loop, not in its request pool. Blocks fall to 1 to 7 a second.
- The first deposition can come within a second of the load's start, usually for a forwarded batch. Successors then also fail as silent, or for a block.

## Results

The builds alternated, and each row is one run. "Others" are the decisions that avoid group 0. Without debits, their commit p99 is 13 to 23 ms, and their delivery p99 26 to 39 ms.
`check` passed on the two runs that recorded a history, of `5b4c499a` and `5ff50806`. Builds before `2631f3c0` could lengthen the block interval here, and later ones cannot, since the host is not busy.

| debits/s | build | commits/s | refused | timeouts of admitted commits | leader changes | others' commit p99, ms | others' delivery p99, ms | recovery, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 150 | 0.3.0 | 149 | 0 | 0 | 6 | 721 | 2,490 | 1 |
| | 0.3.0 | 137 | 0 | 0 | 11 | 2,032 | 3,408 | 2 |
| | `c21393ad` | 144 | 0 | 0 | 0 | 51 | 721 | 0 |
| | `5b4c499a` | 144 | 0 | 0 | 0 | 43 | 344 | 0 |
| | `2631f3c0` | 155 | 0 | 0 | 0 | 53 | 410 | 0 |
| | `5ff50806` | 157 | 15 | 0 | 0 | 45 | 78 | 0 |
| 750 | 0.3.0 | 98 | 5,585 | 63% | 6 | infinite | infinite | 9 |
| | `5b4c499a` | 663 | 1,836 | 0 | 0 | 119 | 492 | 1 |
| | `2631f3c0` | 738 | 93 | 0 | 0 | 47 | 426 | 0 |
| | `5ff50806` | 644 | 1,810 | 0 | 0 | 55 | 86 | 0 |
| 1,200 | 0.3.0 | 507 | 11,366 | 1.7% | 3 | 2,621 | 5,243 | 6 |
| | `c21393ad` | 544 | 10,348 | 0 | 0 | 70 | 721 | 1 |
| | `5b4c499a` | 747 | 7,207 | 0 | 0 | 43 | 66 | 1 |
| 2,250 | 0.3.0 | 78 | 28,798 | 65% | 3 | 8,913 | 11,010 | 10 |
| | `5b4c499a` | 916 | 22,730 | 0 | 0 | 61 | 86 | 0 |
| | `2631f3c0` | 978 | 22,459 | 0 | 0 | 59 | 82 | 1 |
| | `5ff50806` | 886 | 24,329 | 0 | 0 | 70 | 127 | 1 |

`c21393ad` has the windows and the new detector. `5b4c499a` lets a late group vote first, which frees the others' delivery. `5ff50806` does so from a lower latency.

## What is not met

- **Others' p99 rises 3 to 5 times, not 25%.** This machine cannot show that target, since the debits also load the other groups' 7 shared CPUs.
  With a whole core for the leader of group 0, `2631f3c0` gave others a commit p99 of 39 and 90 ms at 150 and 750/s, and a delivery p99 of 57 and 213 ms.
- **A group refuses below its peak.** At 750/s it refused up to 15%, although it commits about 900/s under more load.
- **The onset can refuse a few decisions at 150/s:** 11 to 17 in three of four runs. The 25 senders then connect to a leader with a seventh of a core.

## A failed remedy

Each client has a slice of 4 ms in each turn of a replica's loop, so a vote can wait for all of them. `b56a8672` made the clients share 16 ms.
On top of `5b4c499a` it committed 649 and 936/s at 750 and 2,250/s, and others' commit p99 was 180 and 63 ms. The windows already keep the sockets short, so it was removed.
