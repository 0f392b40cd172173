# A block interval that follows the host

## Questions for separate machines

Loopback charges almost nothing for a packet, and its cores have no CPU quota. These were written before the runs.

1. Which interval gives the lowest p99 on one-core hosts, for a leader that has its host alone, and for one that shares it? Which brings the first below 50% busy?
2. Which signal, available to the leader's own thread, separates those hosts from a fast host under a high load?
3. Do deferred frames, urgent reads and the sync on the event loop undo a longer interval's gain?

The smallest cluster with several leaders of each kind and a hot berth with many peers has 100 machines: 20 groups and 4 coordinators.

## Method

Hosts differ too much to compare two clusters. So a throwaway build switched its variant every 8 s by the wall clock, in one warm cluster at the design load with the hot berth. The first second of each turn is omitted.
**Each table is one run, without `check`.** Latencies are p50 / p99 in ms. Two variants that turned out to be equal had a p99 of 123 and 164, so trust the hosts' shares more than the tails.

## Fixed intervals

The first cluster's hypervisors took 2% of a median host. The cells are from 115 s after five leaders were killed. Shares are medians over the hosts.

| interval | leader's host, % busy (stolen) | its writes a second | single-group | multi-group | launch | read | delivery |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 73 (4.3) | 1,327 | 20 / 70 | 25 / 90 | 70 / 238 | 12 / 86 | 49 / 123 |
| **24** | 51 (1.5) | 814 | 28 / 57 | 31 / 82 | 66 / 164 | 9 / 66 | 57 / 111 |
| 36 | 39 (0.7) | 587 | 37 / 74 | 39 / 102 | 90 / 180 | 10 / 90 | 78 / 139 |
| 48 | 35 (0.8) | 488 | 45 / 94 | 51 / 111 | 115 / 205 | 33 / 127 | 94 / 164 |

A host with two followers went from 72% busy to 56, 44 and 37%. In the other two windows of that run, 24 ms had a single-group p99 of 74 to 86 against 78, and 86 to 111 against 98.
**So 24 ms takes a third off a leader's host, and at most a fifth off a healthy cluster's p99.** It costs 7 ms of the median, and of a median delivery. I had expected the tail to halve.
48 ms won nowhere, so the limit is 36. A leader that shares its host needs that: on the second cluster such hosts were 88% busy at 12 ms, and 61 to 64% with the rule, which chose 24 or 36.

## What else was tried

| variant | result | verdict |
| --- | --- | --- |
| **One round for each block,** at 12 ms: the certificate waits for the next proposal | Writes fell from 1,217 to 857 a second, but the host only from 65 to 62% busy. 33 / 123 and 39 / 172, against 28 / 139 and 37 / 172. | Dropped. It has the median of 24 ms, without its saving in signatures and syncs. |
| The log's sync on its own thread, at 24 ms | 50% busy against 54 and 51; 31 / 86 against 31 / 111 and 30 / 94. | Inside the noise. Not changed. |
| Reads that wait for other packets, at 24 ms | 45% busy, but a median read of 35 ms instead of 16. | Dropped. |
| Deferred frames wait 30 ms instead of 15 | 20 fewer packets a second. | Dropped. |

The first is the change that takes packets off the leader, and it shows that a block's packets are not most of its cost. The rows at 36 and 48 ms bound every other such change: with a leader's host below 40% busy,
the p99 still exceeded the interval by 38 to 46 ms. At 12 ms that would be 50, against the measured 70. [The patch](data/one-round.patch) has that build, against a predecessor of `86c6bb71`.

## The signal

| signal | 12 ms on one core | why not by itself |
| --- | --- | --- |
| The loop's busy share, as first planned | 48% | A leader with a core of its own is as busy at a high load, where blocks are a small part of its cost. Not built. |
| The time from a proposal to its commit | 9 ms at every interval | Without two round trips it equals that of loopback. |
| The loop's wait for a core | 19%, and 11% at 24 ms | **Built first, and wrong.** 28 replicas on 14 cores wake together, so they passed 12% while compiling and never fell back below 5%. |
| The host's busy share | 73% | A shared node may be busy with others' work, while the loop never waits. |
| **Both** | | Chosen. |

With the wait alone, three alternating pairs of the local terminal had a single-group p99 of 31 to 35 ms against 20 to 23 for 0.3.0. With both, it was 21 to 23 against 19 to 21.
The older estimate of saturation stays, because version 4 and a saturated leader with a core of its own have nothing else. The plan was to delete it.

A faulty leader can state 36 ms, and its followers allow for that interval on any host. So it can delay each commit by up to 48 ms more than before: 24 in the client and 24 itself.
Followers cannot check its host. Allowing the interval only on busy followers would depose an honest leader beside idle ones, which is the case that it is for.

## The thresholds

I first aimed at the target of a host that is at most 50% busy: a rise above 60 and 70%, and a fall below 40 and 50%. [On 500 machines](scale-run-0.4.0.md) that put the leaders at 51%, **and was slower than 0.3.0 on the same hosts:**
24 / 90 against 20 / 78 in one group, and 66 / 279 against 39 / 147 on the hot berth, whose retries each wait for an interval. Those leaders were only 56 to 60% busy at 12 ms, and the gain above came at 73%.
So the interval now rises above 80 and 85%. That restored the medians, and still keeps the busiest leader's host at 71% instead of 89%. It gives up the 50%.

## Starved hosts

About one host in 20 loses 25 to 55% of its busy time to its hypervisor, for minutes and at any load. One such leader among 20 was deposed twice, and got its role back in between.
While it led, the mean of each second's p99 at its two coordinators was 86 to 105 ms; in the next window it was 51 to 63.

| stolen share of a leader's busy time, % | under 3 | 10 to 15 | 20 to 30 | 30 to 40 | more |
| --- | --- | --- | --- | --- | --- |
| mean time from proposal to commit, ms | 8.8 | 11.6 | 14.0 | 16.6 | 20.9 |

[An earlier handover for this](leader-host.md) rotated overloaded leaders. So time in which a host is saturated no longer counts, and the member stays unavailable until its share has halved.
My first threshold, 20% over 5 s, **rotated them again:** 20 groups made about 45 handovers in 9 minutes on the second cluster, whose hypervisors took 10% on average. I then replayed both clusters' samples of 44 hosts:

| mean over | threshold | episodes, first; second cluster | mean share in the next 2 minutes, % |
| --- | --- | --- | --- |
| 10 s | 20% | 46; 132 | 14; 19 |
| 30 s | 30% | 5; 30 | 28; 26 |
| **60 s** | **30%** | 3; 14 | 37; 40 |

The gain of this handover by itself was not measured, since stolen time cannot be injected.

**Tests.** `CpuContentionScenarioTest`, `BlockPacingScenarioTest`, `BatcherTest` and `SlowLeaderScenarioTest`. A quarter of the simulator's seeds give each replica its own interval. Neither rule affects safety, so neither has a model.
