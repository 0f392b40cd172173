# The run on 1,000 machines

[The figures](earlier-figures.md#1000-small-machines) are from one run. This entry has what led to it, and what explains its misses.

## The steps

| machines | what limited it | change |
| --- | --- | --- |
| 21 | the compilers, and TLS before they finish | [BoringSSL, less inlining](one-core-hosts.md) |
| 100, at first | the coordinators' packets: p99 11 s | [the relay](relay.md), [a cheaper coordinator](coordinator-cost.md) |
| 50 | 270 rounds a second on hosts with two replicas | [block pacing](block-pacing.md) |
| 50 | Members that started over 10 s apart moved the leader to a host with two replicas, which was then 72 to 93% busy. | [placement](cluster-size.md), and a longer `leader_startup_grace_ms` |
| 100 | The whole schedule passed `check` on 2.0 million decisions. Steady p99 was 90 / 139 ms, and 115 / 188 ms under faults. | a longer block interval and warm-up |
| 1,000 | nothing new | |

The 100-machine step kept the promises and carried the load, but did not meet the latency targets. I went on because the misses were in the
tail and not in the capacity, and a larger cluster was the only way to learn whether anything grows with its size.

Nothing did. From 100 to 1,000 machines, a follower's host went from 33 to 31% busy, a leader's stayed at 51%, and a coordinator's went from 65 to 66%.
All 1,400 replicas were active within 2 minutes of the start command, which includes copying the build.

## Why the p99 misses

1. **Two rounds take 53 ms at the median**, and 5% of single-group decisions need two, so their p99 cannot be under 50 ms.
   [The round's parts](one-core-hosts.md#what-is-left-in-the-tail) are mostly waits that save CPU time. No coordinator had a single-group p99 under 55 ms. 19 of 40 met the multi-group target.
2. **Slow hosts.** One coordinator, on the busiest of those hosts (78%), had a steady p99 of 655 ms, and another 328 ms. Each is 2.5% of the load, so they set the cluster's p99.
   Nothing moves a leader or a coordinator off a slow host.
3. **Cold processes.** Most of the spikes under faults are in seconds 400 to 465, when the liars started. Each is a new JVM, and half of the groups with liars hand one the leadership.
   A group with two liars also needs every other member, however busy its host is.
4. **Two spikes that are not explained.** At seconds 278 and 489, 14 or 15 coordinators with different groups stalled together for up to 2.6 s. The first is before any fault. The run on
   100 machines had similar ones. A common cause outside the processes, such as shared physical hosts, would fit, but I have no evidence of it.

## The burst

It gave 20 coordinators 2,250 decisions/s each, for a core that is 66% busy at 750. The driver's own lag reached 6 s, so the backlog was in the generator,
before the client could refuse anything. The coordinators outside the burst kept a p99 of 70 to 190 ms. The run lacks the client's later pacing after refusals
(`a908c09`), but nothing was refused here.

There were 12 more leader changes after the fault step, all in groups that had had an injected fault. They were not investigated.

## What to try next

- A leader that hands over when its host has become shared or slow, and back when the first one returns.
- A prepare vote without a sync, and a common time grid for a terminal's groups ([both](block-pacing.md#options)).
- Parallel voting, which [halves the rounds](cross-group-commit.md) of a multi-group decision.
