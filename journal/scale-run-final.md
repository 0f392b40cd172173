# The last scale run of release 0.4.0

## Questions

These were written before the run. Since [the previous one](scale-run-0.4.0.md), reads are paced, handshakes have left the commit thread, coordinators have disk quotas, and load excuses a slow leader for only 3 minutes.
The final block interval has never run a site's loss, a burst or the ramps. A hot group needs 20 coordinators and 99 partners to show its load, so 50 machines serve only as the rehearsal.

1. Do the promises hold for every decision, through the whole schedule and under a hot account?
2. Is anything refused up to twice the load, outside the step without a quorum? Does the 3-minute rule depose the hot berth's honest leader?
3. At 3 times a hot account's capacity, do the other decisions' commits and deliveries stay within 25%?
4. One pair on 500 machines is no ratio, and their speed differs from day to day. So is this release slower than 0.3.0 on one-core hosts, in three alternating pairs on 25 machines with 4 groups?

## What ran

A checked rehearsal on 50 machines came first. Then 500 machines were held for 38 minutes, for two runs of `a7f8f54a`. [The manual](../docs/performance.md#500-small-machines) has their tables.
Both passed `check`. The serial reference was not computed; the first run had a commit share of 98.5% and a first-choice share of 90.2%. Later fixes of this release changed reads, executors, restores and compensations, but not agreement or the commit path.

These hosts lost about twice as much time to their hypervisors as those of the previous run, and p99 under the faults was also twice as high. The median latency swings with a period of about a minute, as the stolen time does, while the event loops' work stays level. Release 0.3.0 did not run on them, so only question 4 can show a regression.

## Where the time goes

The limit of a commit is still [7.3 ms](where-the-time-goes.md#one-commit-beside-its-limit). The stages cover the whole run, including the ramp to 4 times the load, in which saturated coordinators make up the slowest 1%.

| stage of a single-group commit, ms | limit | typical | slowest 1% |
| --- | --- | --- | --- |
| the load generator, the launch and earlier rounds | 0 | 1.9 | 215.2 |
| the client's wait for its flush | 0 | 10.3 | 31.4 |
| the queue at the leader | 0 | 1.7 | 8.6 |
| prepare | 2.1 | 6.1 | 19.2 |
| commit | 3.0 | 7.0 | 22.3 |
| client to leader and back, and verification | 2.2 | 5.6 | 56.2 |

| a leader's mean under the faults, ms | half of the 62 that kept their epoch | 90% | the last |
| --- | --- | --- | --- |
| the queue at the leader | 4.4 | 6.9 | 11.9 |
| prepare | 5.2 | 7.3 | 9.4 |
| commit | 5.9 | 7.9 | 9.8 |
| one log sync | 0.8 | 1.0 | 1.6 |

| % of a host under the faults (count) | event loops | other JVM threads | outside the JVM | disk wait | stolen | idle | a loop waits for the core | packets/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| one leader (83) | 25 | 4 | 21 | 2 | 6 | 43 | 13 | 2,480 |
| a leader and a follower (15) | 34 | 7 | 18 | 2 | 6 | 34 | 36 | 1,520 |
| two followers (220) | 32 | 6 | 15 | 2 | 9 | 37 | 30 | 870 |
| one follower (121) | 18 | 4 | 11 | 2 | 11 | 55 | 8 | 720 |
| coordinator (20) | 38 | 2 | 13 | 0 | 10 | 37 | 14 | 1,350 |
| ledger shard (20) | 24 | 9 | 13 | 0 | 11 | 43 | 19 | 1,070 |

The slowest tenth of the leaders had more work, 165 decisions/s against 126, and lost more to their hypervisors, 10% against 5%.

## Answers

| target | result | what stands in the way |
| --- | --- | --- |
| Nothing refused or unknown up to twice the load, outside the step without a quorum | **567 by the time of their choice,** against 1,174 before. None under the faults, the site's loss, the burst or twice the load. | All are one coordinator's, in the second before that step or the 13 s after it. Their count falls as the think times of launches from within the step do. The rehearsal had 26 refusals 27 s after a site's return. |
| No leader deposed without a fault or a stalled host | Not established. In the first 280 s and at twice the load, 13 changes were for silence or a late block. | I did not match them with their hosts' stalls this time. The hot berth's leader changed only for its kill, so the 3-minute rule did not fire. |
| Half the p99 of 0.3.0 | **Missed.** See the pairs below. | Stalled hosts, as [before](scale-run-0.4.0.md#targets). |
| Normal within 3 s | **Missed** without a site, and for about 20 s after its return. | A quorum of exactly 5 hides no stall. |
| A group at 3 times its capacity | Reached 2.5 times. After 40 s it committed 1,759/s, with no unknown outcome and no leader change in 220 s. **In the first 40 s it committed 481/s, and 3,629 outcomes were unknown.** | The whole load began in one instant. The leader's host had no idle time, lost 20% to its hypervisor, and spent 10 to 16% compiling. The simulator does not show it: at 10 times its capacity in one instant, 3 of 10,489 admitted commits failed. It has no compiler, so I suspect cold code, but did not confirm that. No remedy was tried. |
| Other groups within 25% | Commits: met throughout. Delivery: met after 40 s, and **6 times slower before.** | Probably the reservations of the debits that timed out. |
| A leader's host at most 50% busy | **Missed: 57%,** with the 6 points that its hypervisor took. | |

## Three pairs on 25 machines

[The manual](../docs/performance.md#040-beside-030) has the table. The steady p99 of 0.4.0 was lower in two pairs and higher in one, so its ratio is about 1, and the doubled tail on 500 machines is no evidence of a regression.
Two differences held in every pair: a median that is 2 to 3 ms higher, as [the longer block interval](block-interval.md) would cause, and a longer tail in the 30 s around a leader's kill. In the third pair another leader also fell silent. I did not find the cause of that tail.
