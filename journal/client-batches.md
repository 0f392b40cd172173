# One client batch for each round trip

## Problem

On one-core machines, most of the slowest 1% of commits were delayed in the coordinator itself, which was 65 to 85% busy. It sent a batch after a quarter of the latency, so about
1.7 batches for each block. Each costs a signature, a packet and a verification on 7 replicas, and its requests then waited at the leader for the same block anyway.

## Options

[The method](extra-rounds.md#method) is the same: variants alternate every 7 s in a warm cluster, without `check`.

| option | result |
| --- | --- |
| No gap | On a typical host, 1.2 ms less at the median and the same p99, for 3 points of its core. A slow host went from 85 to 90% busy, and its p99 from 78 / 123 to 96 / 156 ms (single-group / multi-group). |
| The leader announces its next block, and the client sends just before it | Not built. The client's own jitter of several milliseconds would miss blocks, and each miss costs a whole interval. |
| Send when the last batch is answered, or after the mean latency | **Chosen.** The reply leaves at the commit, so the next batch arrives about when the leader's interval ends. |
| That only while the client's timers are over 1 ms late | Worse than the chosen one; see below. |

I had expected the gap to be pure latency, and no gap to win. It moves the wait from the leader to the client instead: the medians went from 1.3 + 4.6 ms to 4.8 + 0.9.

A client with less than one request in a round trip keeps the short gap, because its leader is seldom waiting. [Urgent requests](extra-rounds.md) skip either gap.

## Gain

Three clusters of 50 machines at once, with 2 coordinators each; 70 s for each variant. Each cell lists the 6 coordinators.

| gap | single-group p99, ms | multi-group p50 | multi-group p99 | coordinator's host, % busy |
| --- | --- | --- | --- | --- |
| a quarter of the latency | 67; 78; 99; 91; 84; 75 | 38; 41; 46; 44; 43; 43 | 109; 124; 164; 142; 133; 117 | 73; 80; 86; 76; 82; 79 |
| long only when late | 62; 79; 103; 88; 90; 82 | 37; 40; 44; 44; 42; 41 | 103; 125; 174; 135; 139; 130 | 70; 75; 79; 74; 78; 75 |
| the latency | 61; 70; 83; 86; 79; 75 | 37; 39; 43; 43; 40; 41 | 98; 109; 134; 134; 119; 113 | 66; 72; 76; 69; 75; 72 |

These tails are high because of a disturbance on all hosts, for 0.3 s of every 2 s, which was stronger with 150 machines than with 50. Outside it, single-group p99 was 37 to 68 ms.

**The gain is not uniform.** In a quiet run on 50 machines, the typical coordinator had a p99 of 43.6 / 68.2 ms with the short gap and 46.1 / 72.6 with the long one, at 71% against 65% busy.
The long gap is the default because it meets the CPU target there, and is faster whenever the host is disturbed.

## The block interval

With [the vote ceiling](vote-ceiling.md) and the short gap, in one run whose p99 was set by [a starved leader](leader-host.md):

| interval, as a share of the time to a commit proof | single-group p50, ms | multi-group p50 | busy: a leader; one follower; two; the coordinator |
| --- | --- | --- | --- |
| 110% | 20.9 | 41.7 | 66%; 35%; 66%; 74% |
| 150% (the default) | 23.0 | 44.0 | 61%; 32%; 61%; 72% |
| 200%, at most 16 ms | 24.0 | 44.5 | 57%; 29%; 57%; 68% |

No interval meets both the CPU and the latency targets.

## One flush for all groups

Each group had its own timers for batches and for launches, so a coordinator woke for each, and the requests of one attempt left at different times. One token bucket now spaces all flushes.

**A wrong guess:** I first charged only 2.5 ms for each batch, to bound the coordinator's cost and leave the waiting to the leader. With 3 groups that is shorter than the leader's interval, so requests waited twice again.
Variants alternated every 6 s in one run: 3 groups on 7 cores and one coordinator on another, at 600/s, without `check`. The machine's speed varied by 2 times, so only the CPU columns say much.

| interval | coordinator, % of a core | replicas, % | commit p50, ms |
| --- | --- | --- | --- |
| for each group, its reply or its latency (the old rule) | 42; 40; 38; 37 | 564; 482; 479; 496 | 64; 45; 35; 43 |
| 2.5 ms for each batch | 56; 39; 47; 47 | 601; 503; 485; 500 | 148; 30; 49; 70 |
| 4 ms for each batch | 38; 38; 38; 43 | 498; 475; 485; 493 | 35; 33; 33; 82 |
| the mean latency, or 2.5 ms for each batch (**chosen**) | 36; 41; 38; 46 | 478; 508; 478; 500 | 32; 57; 27; 74 |
| 1.4 times that latency | 35; 37; 37; 42 | 472; 478; 472; 478 | 29; 53; 32; 78 |
| the old rule, with hints assigned from 2 launches instead of 16 | 37; 41; 35; 36 | 511; 485; 442; 440 | 32; 53; 41; 39 |

So **one flush has no measurable gain by itself**; it is kept because it is one mechanism instead of two for each group. Launches that a choice waits for now share it too; that gain was not measured.

In two further pairs at 450/s, assigning hints earlier cut the replicas' CPU time from 515 and 486% to 449 and 466%, and the median launch from 172 and 136 ms to 100 and 109. The default is now 4 launches.
On cold one-core hosts it cost the coordinator 350 to 600 repeated frames a second for late hints, so that timeout now also allows for the group's latency and the client's lag.
