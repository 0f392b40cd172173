# Release 0.4.0 on 500 machines

## Questions

These were written before the run. On 100 machines the hot group has 4 coordinators and 19 partners, and [0.3.0 collapsed](where-the-time-goes.md#where-it-breaks) only with many more.

1. Is anything refused up to twice the load, outside the step without a quorum? Is any leader deposed without a fault or a stalled host?
2. Does the hot account's group keep its leader with 20 coordinators, and do the other groups stay within 25%?
3. What is p99 under the faults, beside that of 0.3.0 on the same hosts? How busy is a leader's host?
4. How long do a site's loss and return, a burst and a quorum's return take to end?
5. Do the promises hold for every decision?

## What ran

The pool gives at most 500 machines. They were held for an hour, for five runs in this order. [The figures](#the-figures) are below.

| run | build | steps | `check` |
| --- | --- | --- | --- |
| 1 | `ad8db9dd` | all but the hot account | passed, 18.8 million decisions |
| 2 | the same | 2,250 debits/s, with the hot leader on a shared host. I stopped the shards before the delivery times were read. | not run |
| 3 | 0.3.0 | to the kill of the hot leader | not run |
| 4 | `ad8db9dd` | 2,250 debits/s, with the hot leader on its own host | not run |
| 5 | `28057f07`, with [higher thresholds](block-interval.md#the-thresholds) | to the kill of the hot leader | passed, 7.4 million |

A checked rehearsal on 100 machines came first, and found [chains of handovers](bug-handover-chains.md). The serial reference was not computed; run 5 and 0.3.0 both had a commit share of 98.7% and a first-choice share of 90.4%.

**Release 0.3.0 did not collapse on these hosts.** It had a p99 of 78 ms under the faults, against 221 on the earlier ones. After run 1 I believed that the tail had more than halved, and only run 3 showed that the hosts had done it.
So these runs do not show that the hot berth's collapse is fixed; [the local reproduction](hot-group-on-processes.md) does. One pair is also fewer than the three that a ratio needs. The three alternating pairs ran only on one machine.

## Where the time goes

These are from run 5. The limit of a commit is still [7.3 ms](where-the-time-goes.md#one-commit-beside-its-limit). The typical one takes 3 times that, and the slowest 1% 13 times.

| stage of a single-group commit, ms | limit | typical | slowest 1% | 0.3.0: slowest 1% |
| --- | --- | --- | --- | --- |
| the load generator, the launch and earlier rounds | 0 | 0.8 | 18.2 | 10.3 |
| the client's wait for its flush | 0 | 7.9 | 25.5 | 14.5 |
| the queue at the leader | 0 | 0.5 | 5.2 | 6.0 |
| prepare | 2.1 | 3.5 | 10.2 | 12.8 |
| commit | 3.0 | 4.2 | 10.7 | 12.8 |
| client to leader and back, and verification | 2.2 | 3.2 | 22.9 | 20.2 |

| a leader's mean under the faults, ms | half of the 67 that kept their epoch | 90% | the last | 0.3.0: the last |
| --- | --- | --- | --- | --- |
| the queue at the leader | 3.6 | 4.5 | 6.6 | 4.9 |
| prepare | 3.8 | 4.7 | 6.0 | 8.6 |
| commit | 4.4 | 5.6 | 7.4 | 8.6 |
| one log sync | 0.7 | 0.9 | 1.3 | 1.6 |

| % of a host under the faults (count) | event loops | other JVM threads | outside the JVM | disk wait | stolen | idle | a loop waits for the core | packets/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| one leader (91) | 24 | 3 | 21 | 2 | 4 | 47 | 12 | 2,840 |
| a leader and a follower (4) | 33 | 7 | 22 | 1 | 2 | 35 | 31 | 2,400 |
| two followers (233) | 31 | 5 | 15 | 2 | 4 | 44 | 22 | 970 |
| one follower (112) | 18 | 3 | 10 | 2 | 6 | 60 | 6 | 820 |
| coordinator (20) | 37 | 2 | 13 | 0 | 5 | 43 | 12 | 1,440 |
| ledger shard (20) | 22 | 8 | 12 | 0 | 4 | 54 | 14 | 1,130 |

The slowest tenth of the leaders had more work: 165 decisions/s against 125. They no longer lose more time to their hypervisors than the others (4%, against 16% under 0.3.0), since those that do hand over.

**The last commits are last because their coordinator's host stalled.** The two phases at the leader are under a quarter of a slow commit. The coordinators' own p99 ranged from 59 to 379 ms, and the worst lost 20% to its hypervisor.
Without that one, runs 3 and 5 both have a p99 of 78 ms in one group and 98 across groups. No quorum hides a coordinator, and nothing can move it.

## Targets

| target | result | what stands in the way |
| --- | --- | --- |
| Nothing refused or unknown up to twice the load, outside the step without a quorum | **Missed: 1,174,** against about 25,000 on the earlier hosts. None in run 5. | 476 have their choice just before or up to 14 s after the step without a quorum, as launches from within it would. 698 are one group's in the burst: its leader lost 60% to its hypervisor and was saturated, which does not count toward a handover. Counting it rotated overloaded leaders before. |
| No leader deposed without a fault or a stalled host | Met in run 1, up to twice the load. The hosts of all 25 such leaders had lost 2 to 6.5 s of the surrounding 10. | |
| Half the p99 of 0.3.0 under the faults | **Missed: 1.2 times,** in one pair. | The coordinators' stalls, above. [A longer interval and one round for each block](block-interval.md) were tried, and a handover from starved hosts is in. A coordinator's profile is flat, at about 480 us a decision. |
| Normal within 3 s | Met at a quorum's return. **Missed** without a site, where p99 stayed at 229 ms, and for about 25 s after its return. The burst's tail ended 3 s after it. | A quorum of exactly 5 hides no stall, and 120 restarted hosts compile. |
| A group at 3 times its capacity | Reached 1.8 and 1.3 times only: about 1,220 and 1,750 commits/s, where 0.3.0 had 153 on the earlier hosts. No leader changed. 84 and 0 commits were unknown. | The capacity was higher than I expected. [The simulator](overload-control.md) has 3 times. |
| Other groups within 25% | Commits: met in run 4, 111 ms before and during. Delivery: the median stayed at 61 ms, and **the p99 is unknown.** | The report does not separate the hot decisions' deliveries. Taking them as the slowest leaves 983 ms against 180, so a miss is likely. |
| A leader's host at most 50% busy | **Missed: 54%** under the faults, and 59% before them. | Run 1 had 51%, and was slower. |

At 4 times the load, two saturated coordinators refused their excess and p99 was 442 ms. Under 0.3.0 one had fallen 20 s behind.

## The figures

One run of `ad8db9dd`, which lengthened its block interval sooner than this release does. **`check` passed on all 18.8 million decisions**, with `--signature-interval 16`.
Latencies are in ms, as p50 / p99, and each is the upper bound of a 7% bucket. A p99 is infinite if over 1% of the decisions are refused or unknown.

| seconds | step | commits/s | refused or unknown | single-group | multi-group | hot berth | delivery p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| | target | | 0 | p99 50 | p99 100 | p99 100 | 200 |
| 220-280 | no fault | 14,926 | 0 | 26 / **106** | 33 / **147** | 63 / **254** | 180 |
| 280-520 | the brief's faults | 14,928 | 0 | 24 / **90** | 30 / **115** | 66 / **279** | 156 |
| 520-550 | the hot berth's leader is killed | 14,939 | 0 | 24 / **90** | 30 / **119** | 82 / **426** | 164 |
| 550-590 | a ledger host is lost | 14,944 | 0 | 24 / **90** | 32 / **119** | 74 / **295** | 156 |
| 590-630 | a site is lost | 14,946 | 0 | 31 / **188** | 41 / **279** | 78 / **442** | **393** |
| 630-710 | the site returns | 14,929 | **2** | 28 / **127** | 37 / **180** | 98 / **475** | **229** |
| 710-740 | one group has no quorum | 14,681 | 1.8% | 26 / infinite | 33 / infinite | 82 / 393 | infinite |
| 740-770 | its quorum returns | 14,901 | **474** | 24 / **106** | 31 / **139** | 82 / **344** | 172 |
| 770-780 | a skewed 2x burst | 27,481 | **693** | 32 / **279** | 39 / **885** | 94 / **508** | **819** |
| 780-810 | after it | 15,673 | **5** | 25 / **127** | 32 / **164** | 82 / **360** | **238** |
| 900-920 | twice the load | 29,802 | 0 | 28 / **94** | 35 / **119** | 78 / **344** | 172 |
| 1000-1020 | 4 times the load | 59,196 | 3,624 | 43 / 393 | 51 / 492 | 139 / 721 | 557 |

The faults were 5 leaders a minute killed or paused for 10 s, 2 liars in each of 5 groups, 3 hosts without power, 2 partitions of 2 hosts, and an empty disk. The site had 120 hosts, which lost power and their unsynced writes.
A refusal counts at its decision's scheduled choice, up to 14 s after the refused launch. Those of the burst came from one group, whose leader lost 60% of its time to its hypervisor.

Release 0.3.0 and this release then ran the first 550 s on the same hosts, once each. Neither refused anything, and `check` passed on this release's 7.4 million decisions.

| under the brief's faults | single-group | multi-group | hot berth | delivery | a leader's host, % busy: median; highest |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 20 / 78 | 24 / 102 | 39 / 147 | 47 / 147 | 56; 89 |
| `28057f07` | 22 / **94** | 25 / **119** | 39 / **180** | 47 / 147 | **54**; 71 |

**The tail is no shorter than that of 0.3.0.** Stalled hosts set it: without one coordinator that lost 20% to its hypervisor, both have a p99 of 78 and 98.

With 2,250 debits a second on one account in place of the hot berth, that group committed about 1,750 a second and kept its leader, in one unchecked run of `ad8db9dd`. It refused the rest, and a fifth of the ordinary decisions of its terminal's coordinator.
Admitted debits took about a second. Ordinary commits of the other 19 coordinators kept their p99 of 111 ms, and the cluster its median delivery of 61 ms.
