# Lateness must not add work

## Problem

A one-core coordinator saturated at 1,300 to 1,500 decisions/s. I had expected its signatures and its Java code to be the cause. A profile of the whole host showed two stable states instead.
At a constant 1,200/s, the median commit took about 45 ms in some periods and 200 to 500 ms in others. In the slow state the host sent 18 MB/s, although its launches are about 3 MB/s.

Five rules each sent launches to all 7 replicas when something was late, which made everything else late:

| rule | trigger | now |
| --- | --- | --- |
| A flush above 56 KiB goes directly. | any pause of the client | A token bucket allows a burst of 768 KiB. |
| The leader relays 256 KiB in each tick, and a refusal suspends the relay for 5 s. | the same | A token bucket with a burst of 1 MiB |
| Late hints are requested directly. | one slow follower | They take the relay. |
| A choice repeats its launch's whole frame. | a slow read barrier | It repeats that launch, within a retry budget. |
| A launch that a choice awaits goes directly. | a planner that is behind, or does not think | It takes the relay, without the deferral at each hop. |

There was also a defect. The client relayed up to 60 KiB, but the field's limit was 48 KiB, so the leader disconnected a client whose flush fell between the two.

Timeouts used to grow by 32 times the client's mean lag, which reacts only after the first stall. They now run on a clock that stops while the client's own timer is overdue.

## Steps

One slow coordinator host and 5 groups, with 2,000/s offered. Each row is **one run** without `check`, and includes the rows above. Packets and bytes are from a 10 s sample.

| step | sent, MB/s | packets/s, both ways | commit p50, single-group, ms | driver's lag at p99, ms |
| --- | --- | --- | --- | --- |
| before | 44 | 2,820 | 1,507 | 4,276 |
| token buckets, the retry budget, relayed hints | 10 | 1,210 | 56 | 860 |
| the same, with a faster ramp | 22 | 1,850 | 7,537 | 8,970 |
| the budget counts launches, not frames; parallel voting | 10 | 1,020 | 137 | 702 |
| a choice waits 4 commit latencies, not 2; no bypass while saturated | 8 | 890 | 636 | 3,774 |

That host cannot hold 2,000/s, so its latencies only show how far it fell behind. [A typical one can](coordinator-capacity.md).

**Wrong guesses**

- I first charged one token for a frame. A generator that is a think time behind makes every launch urgent, so 32 frames a second carried a large share of them.
- I had put the budget's cost at 5% of the host. The sockets' counters showed a third of all packets, because each direct packet also has its own TCP acknowledgement. On a leader's connection, only a quarter are pure acknowledgements.
  Those repeats were useless too: with parallel voting, the read barrier takes three rounds.
- I sent urgent requests with `send` instead of `sendDeferred` and `flush`. They overtook deferred launches, which replicas then dropped as replays. A launch p99 of 430 ms at the design load showed it.
- Relayed replies cannot lower the client's estimate of the group's clock, and reruns after an invalid attempt had relied on going directly. The estimate is now reset after such an attempt.

## Planners that do not think

Such a planner has few live decisions at any rate, so it never reached `relay_threshold_decisions`. At 150/s, its direct launches are about 5,000 packets a second by arithmetic. The relay now also starts at 40 decisions a second,
and forwards those launches at once. [The measurements](coordinator-capacity.md#other-planners) are with the other planners'.

An urgent request costs the leader 14 packets, so nothing is urgent in a group whose round trip is 24 ms or more. That rule was not measured by itself.
