# The cost of a block on one-core hosts

## Questions for separate machines

Loopback charges almost nothing for a packet, and its cores have no CPU quota. So these are measured on the small terminal: 4 groups on 19 one-core hosts, a coordinator and a ledger shard, at 600 decisions/s.

1. Which threads, packets and methods make a leader's host and a host with two followers busy?
2. Which block interval gives the lowest p99, with one coordinator and with two?
3. What do the changes to the commit path gain against 0.2.0, alternating on the same hosts?
4. Do 4 sites at 30 and 80 ms carry the design load, and does the gain hold on other workloads?
5. Why is p99 worse than that of 0.2.0 with a hot berth or without think time, what do two liars cost, and which of a leader's packets can go?

Four clusters answered the first three. Their hosts differed a lot: the hypervisor took 3 to 17% of a leader's time. So compare only within a table. Latencies are p50 / p99 in ms.

## Where the time went

One run of `420fd909`, whose commit path is that of 0.2.0: 28 / 71 in one group, against 27 / 66 for 0.2.0 on the same hosts.

| % of a core | a leader's host | a host with two followers |
| --- | --- | --- |
| event loops | 26 | 38 |
| compilers | 5 | 13 |
| the kernel, the tunnel and the rest | 28 | 27 |

Of a follower's event loop, other groups' proofs took 18%, execution 18%, the own group's certificates 9%, sending confirmations 7%, and the log 4%.
The tunnel costs about 100 us a packet. The changes that follow from this have their own entries: [sealed votes](sealed-votes.md), [shared proofs](shared-proofs.md),
[one process for a host](shared-process.md) and [the cost of a decision](decision-cost.md).

## One interval

The leader's interval was 3.2 times its commit time, and the client's its round trip less 4 ms. Both turned each saving into more blocks, and two coordinators each started blocks of their own.

| option | verdict |
| --- | --- |
| Only the leader paces, and clients lock their phase to its replies | A batch that misses its block by a millisecond waits a whole interval, and these hosts jitter by more. Not built. |
| Clients shift their phase by the time that they waited at the leader | A feedback loop through every coordinator that shares a group. Not built. |
| A phase for each group, so that a host's two followers do not collide | By arithmetic it saves 1.5 ms in one group, and adds 3.5 ms across groups. Not built. |
| **A fixed interval, on multiples of the wall clock, and a leader that waits briefly for an announced flush** | No feedback. Skewed clocks cost at most twice the blocks. In the simulator, two busy coordinators make one block in each interval. |

An experimental build switched the interval every 6 s. Cells are the single-group medians of 4 or 5 windows, without `check`; each column is one run on another cluster.

| interval | direct confirmations | % busy: leader; two followers | sealed votes | % busy | that, and one process | % busy |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | 35 / 98 | 62; 80 | 37 / 98 | 60; 71 | | |
| 10 | | | 30 / 119 | 58; 69 | 26 / 57 | 63; 57 |
| **12** | 35 / 86 | 56; 78 | 28 / 119 | 57; 66 | 26 / 61 | 60; 54 |
| 16 | 27 / 78 | 51; 73 | 29 / 106 | 50; 58 | 27 / 63 | 51; 47 |
| 20 | 30 / 90 | 46; 67 | | | 29 / 61 | 49; 43 |

- I had expected 8 ms to win. **An interval below the commit time raises the median,** because blocks overlap on busy hosts.
- I then blamed the extension of a saturated leader's interval. Without it, 12 ms had 26 / 75 against 27 / 63, so it stays.
- With direct confirmations, 12 ms is worse than the old rule's 16 to 20. So the fixed interval gains nothing by itself on these hosts, and costs something where `direct_confirmations=1` or before the switch to version 4.
- The p99 does not depend on the interval here. 12 ms was chosen for faster hosts, where the wait is most of the latency: the local terminal's p99 is 20 ms. 16 would be nearer its target for CPU time.

## What is left

In three alternating runs of `9c98ccc0`, in seconds 105 to 145, the single-group p99 was 51, 50 and 61 against 77, 83 and 95. So it fell to 0.61 to 0.67 of 0.2.0's, not to half. These are the stages of a single-group commit, as medians of those runs.
The probe's stages are not measured: its wait is half of its 8 ms interval, and its three round trips share the rest.

| stage | 0.2.0 at p50 | now | the probe | 0.2.0 at p99 | now |
| --- | --- | --- | --- | --- | --- |
| driver and verification | 0.9 | 0.8 | | 0.9 | 1.0 |
| waiting in the client | 11.9 | 7.8 | 4 | 14.1 | 7.8 |
| waiting at the leader | 0.5 | 0.4 | | 10.5 | 4.4 |
| prepare phase | 6.3 | 4.4 | 8.8 in all | 22.5 | 13.5 |
| commit phase | 10.2 | 5.3 | | 29.1 | 13.0 |
| between client and leader | 3.0 | 2.6 | | 8.6 | 12.5 |
| the whole commit | 32 | 21 | 13 | 83 | 51, and 39 for the probe |

At p99 each of the three round trips is 8 to 10 ms longer, and only the leader is part of all three. **The leader's host is now the bottleneck:** it is 63% busy, as before, because it makes more blocks.
It has about 30 packets for each block, 24 of them for the two phases. The remedy that was tried is a longer interval: at 20 ms that host is 49% busy, and the p99 is the same.

Untried: one round for each block, with the certificate in the next proposal, which halves those packets; relaying launches and reads through a follower; and the compiler, which still takes 7 points of a leader's host after two minutes.

## Other workloads

[One run each](../docs/performance.md#other-workloads) on a fifth cluster had a worse p99 than 0.2.0 with a hot berth and without think time. Neither comparison is clean: the new build's hot-berth run
started about 30 s late, and its leaders lost 19% to their hypervisors in the other, against 10%.

But in all three pairs the leaders' hosts were 5 to 8 points busier than under 0.2.0, whose rule lengthens the interval on a slow host. The fixed interval does so only once a block's processing exceeds it.
So it probably costs tail latency on a leader that is short of CPU time.

**That regression did not repeat.** On a sixth cluster, [three alternating, checked pairs](../docs/performance.md#other-workloads) of each had a p99 of 0.38 to 0.74 times that of 0.2.0, although the leaders' hosts were again busier.
One run of the hot berth at 20 ms had 25 / 64 against 24 / 75 at 12 ms, with leaders 61% busy against 76%.

With two liars the gain at p99 is gone. A quorum then needs all 4 honest followers, so it no longer hides the slowest. And a liar runs in its own process, so a host with one loses
[the shared process](shared-process.md): its compilers took 18% of the core, as in 0.2.0, against 6%. The two causes were not separated.

A leader sends each follower about 10 kB for each block, half of it relayed launches by estimate. A script that sent messages to 5 hosts every 6 ms took about 0.4 ms longer for 10 kB than for 500 bytes, on two of three hosts; the third was too noisy.
So moving the launches off the leader could save 0.4 ms, and was not built. That bare round trip had a p99 of 5 to 14 ms on otherwise idle hosts, and a commit has three.

## After the warm-up

Every comparison above ends within 150 s of a start, while the compilers take 7 to 18% of a host. On the sixth cluster, one unchecked run of each build was measured in minutes 5 to 11, with the compilers under 2%.
0.2.0 then had 24 / 58 in one group, and this commit path 20 / 45. **So part of the earlier gain was a faster warm-up,** and the steady ratio at p99 was 0.78.

[Three checked pairs](../docs/performance.md#small-machines-at-the-design-load) in seconds 180 to 220 had ratios of 0.53, 0.93 and 0.85. Stolen time decided each: on the coordinator in the first two pairs, and on the leaders in the third.

The long run switched its interval every 6 s. Cells are over about 75 seconds each, for all commits.

| interval | 8 | **12** | 16 | 20 |
| --- | --- | --- | --- | --- |
| median of each second's p50 | 19.5 | 20.5 | 22.5 | 24.6 |
| median; mean of each second's p99 | 47; 50 | 39; 43 | 35; 42 | 39; 45 |

16 ms would trade 2 ms of the median for 2 to 4 ms of the tail here, and would add up to 4 ms to both on fast hosts. The default stays at 12.

## Distant sites

A leader made one block in each round trip, and clients took a request of over 107 ms for a sign of overload. In the simulator, 80 ms refused the design load.

| option | verdict |
| --- | --- |
| The client takes its lowest recent latency for the distance | A standing queue raises that too, which would enlarge the window and so the queue. |
| The leader's lowest prepare phase | The same, through larger blocks. |
| **The leader reports the round trip of its statuses,** which falls at once and rises over 6 s | It also sets the number of blocks in flight. |

The median at 30 ms fell from 140 to 96 ms, and nothing is refused at 80. The targets are missed. Each phase takes 38 ms, on leaders' hosts that lost 12% to their hypervisor.
At p99 the largest excess is the wait for a launch, about 50 ms at 30 ms and 250 at 80: a launch takes 250 ms at the median, and some planners choose sooner. That is the next thing to shorten.

Not built: moving the timer of `IdleMarkSync` to the event loop. Its wake-ups take 0.4% of a core.
