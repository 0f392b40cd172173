# Where the time goes

These figures are from release 0.3.0 (`24813c6b`), with default settings. A model-run reviewer measured them before any change of 0.4.0; [a later entry](scale-run-0.4.0.md#where-the-time-goes) has those of 0.4.0.

**The full size was not available.** The pool refused 1,000 machines, so the run had 500 one-core hosts: 100 groups, 20 coordinators, 15,000 decisions/s and the hot berth. That is the design's load on each host.
`tools/scale-run` drove it once, and `check --signature-interval 16` passed on its 19.9 million decisions. The hosts' links are tunnelled, and their processors differ by up to a factor of 2.

## One commit, beside its limit

The main job is launch, choose, certificate, delivery. Its number is the time from the choice to the verified certificate.

The limit is 7.3 ms: three round trips of 2 ms, one log sync of 0.8 ms, and 0.5 ms for signatures. A program that sends only those packets had a p50 of 12 to 13 ms and a p99 of 22 to 39 ms on such hosts.
Under the design's faults, a single-group commit had a p50 of 26 ms and a p99 of 221 ms: 3.6 and 30 times the limit. Several groups took 32 and 262 ms, and delivery had a p99 of 262 ms.

The stages come from a second run of 60 s on the same hosts, with one killed leader and without `check`. A column is the mean of the commits near its quantile, so the stages do not add up exactly.

| stage of a single-group commit, ms | limit | typical | slowest 1% |
| --- | --- | --- | --- |
| the load generator, the launch and earlier rounds | 0 | 1.3 | 21.5 |
| the client's wait for its flush | 0 | 8.0 | 20.0 |
| the queue at the leader | 0 | 0.8 | 14.5 |
| prepare | 2.1 | 4.6 | 30.8 |
| commit | 3.0 | 5.2 | 32.3 |
| client to leader and back, and verification | 2.2 | 4.5 | 45.3 |
| **total** | **7.3** | **25** | **158** |

## The phases, across groups

Each value is one leader's mean over a minute without faults, for the 97 groups that kept their leader.

| phase, ms | half of the leaders | 90% | the last | tail, from 90% to the last |
| --- | --- | --- | --- | --- |
| the queue at the leader | 3.7 | 6.1 | 12.3 | 6.2 |
| prepare | 4.9 | 8.4 | 24.8 | 16.4 |
| commit | 5.4 | 8.7 | 24.1 | 15.4 |
| one log sync | 0.8 | 1.4 | 3.0 | 1.6 |

## What the hosts did

The values are mean percentages of that minute, from the kernel's counters, for all hosts of a kind and not only the fastest 90%. Sending has no counter of its own: it is part of the event loops and of the time outside the JVM, which also has the tunnel and the sampler.

| host (count) | event loops | other JVM threads | outside the JVM | disk wait | stolen | idle | a loop waits for the core | packets/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| one leader (100) | 29 | 5 | 30 | 2 | 5 | 29 | 22 | 2,930 |
| two followers (240) | 35 | 6 | 16 | 2 | 3 | 38 | 27 | 890 |
| one follower (120) | 20 | 5 | 9 | 2 | 3 | 62 | 5 | 510 |
| coordinator (20) | 46, with all its threads | 1 | 19 | 0 | 4 | 30 | | 1,550 |
| ledger shard (20) | 35, with all its threads | 1 | 16 | 1 | 4 | 43 | | 1,130 |

On the hot berth's leader, signature checks took 19% of the event loop, sends 20% and `fdatasync` 13%.

## Why the last ones were last

They had more work and slower machines. The slowest tenth of the leaders served 186 decisions/s against a median of 126, and were 91% busy against 70%. The hypervisor took 14 points of that, against 3.
Two coordinators lost 24% to their hypervisors, and had a median of 66 ms instead of 27.

The machines are busy, and the cost follows blocks, not decisions. A leader's host is 70% busy at 126 decisions/s and 68% at 500. It makes 84 blocks a second with 35 packets each, and a packet costs about 100 µs. So the remedy is to give a leader's host less to do for each block.

## Where it breaks

| load | result |
| --- | --- |
| The hot berth, without a fault | Refusals for up to 51 s, and 17 leader changes in that group. Each moves the load to a host with two replicas, which is then 99% busy. |
| 750 debits a second on one account | 153 commit each second. The whole cluster's median delivery rises from 60 ms to 1.3 s. |
| A site is lost and returns, or a burst of twice the load | Ordinary groups change leaders up to 6 times, and coordinators have refusals for 15 to 61 s. |
| Twice the load, steady | p99 119 ms in one group, with nothing refused. |
| 4 times the load | 58,137 commits/s. Two coordinators' hosts saturate, and one falls 20 s behind. |
