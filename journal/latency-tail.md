# What sets the tail on one-core hosts

## Problem

With [one batching wait](one-batching-wait.md), a single-group p99 stayed at 50 to 70 ms whatever the interval. Near p99, the prepare phase, the commit phase and the network each took 11 to 17 ms instead of 3 to 5.
Only the leader is part of all three, and a quorum hides slow followers.

## Where the leader's time went

A **stall** is a prepare phase of over 11 ms, or over 20 to 22 ms between a certificate and the next round. I expected collections and RocksDB. `perf` sampled 4 leaders' hosts at 1 kHz for 40 s, while the hosts had a CPU burst every 2 s.

| during stalls | ms, for each leader |
| --- | --- |
| no sample: the virtual machine did not run | 1,652; 695; 526; 2,023 |
| the event loop | 464; 209; 126; 549 |
| the tunnel and kernel workers | 352; 222; 88; 380 |
| idle | 207; 174; 61; 190 |
| the optimizing compiler | 70; 20; 24; 25 |
| collections | 43; 39; 28; 49 |

The gaps last 14 to 22 ms and recur at multiples of 100 ms. That is the pattern of a CPU quota that also counts the hypervisor's work for the machine; it cannot be confirmed from inside.
It would explain why [a lower priority for background threads](extra-rounds.md#what-did-not-help) never helped: any thread that fills the idle time uses up the quota.

Without the bursts and without `perf`, in minutes 5 to 7:

| leader's host, % busy (stolen) | 51 (0) | 66 (2) | 69 (3) | 74 (4) | 79 (5) | 85 (10) |
| --- | --- | --- | --- | --- | --- | --- |
| % of the time in stalls | 0.6 | 1.3 | 3.1 | 3.7 | 7.4 | 18 |

| activity during or just before a stall | share of stalled time, minutes 1 to 4 | minutes 5 to 7 |
| --- | --- | --- |
| none of these | 37% | 66% |
| compilation | 45% | 20% |
| a checkpoint of over 25 ms, which is also an effect of the stall | 10% | 6% |
| a RocksDB flush | 3% | 4% |
| a young collection, of 10 to 30 ms every 12 s | 2% | 3% |
| filling a log segment | 1% | 1% |

## Consequences

- Flushes, collections and segments together are under a tenth of the stalls, so none was changed.
- A p99 is the flush interval, plus 13 ms, plus one stall, for as long as leaders stall over 1% of the time. A longer interval removes stalls and adds itself, so the p99 is flat from 8 to 18 ms.
- A p99 of 25 ms needs an interval of 8 ms with every leader's host below about 50% busy. At that interval they are 60 to 90% busy.
  A leader's host at 55% spends 21 points in the kernel and the tunnel, 15 in Java code with a flat profile, and 8 in Ed25519.
