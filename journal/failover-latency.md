# What a leader change costs

## The problem

With two leaders killed, the `orphans` profile's p99 had [doubled](cross-group-comparison.md) since 0.1.0. The guess was that votes and verdicts sent to the dead leader wait for a timeout.
**The guess was wrong.** In the simulator, where CPU time is free, the slowest commit after a kill took 60 to 73 ms in four seeds, against 48 to 50 without one. On one-core
machines even a planned handover gave 819 ms.

## What a trace of every frame showed

| step | finding | change |
| --- | --- | --- |
| The leader disconnects. | The client sent every batch, with its parts, and every relayed launch to all 7. Each follower forwarded 4 batches. Each epoch notice repeated them. Confirmations, reports and the first votes queued behind all this, 30 to 60 ms a step. | It waits 80 ms for the new epoch, and sends each batch once. |
| The epoch changes. | Reruns began at once, 35 to 50 in each tick, before the first block. | A window that starts at 4 and grows with the answers. |
| The old timers expire. | From the code: a request that had waited for the old leader made the client bypass the new one's relay for 5 s. | The epoch restarts every timeout. |
| Reruns reach the read barrier. | They waited for verdicts that the new leader requested only after its first commit, and from a random follower. | It asks the other leaders as the epoch begins. |
| Compiled code meets the leader's role. | 84 deoptimizations in 200 ms, and the compilers took 30 to 50% of the core for over 3 s. | None here: the AOT cache's profiles cut it to 17. |

## Results

5 groups on 23 one-core hosts, one one-core coordinator, 750 decisions/s. Cells are the p99 of the worst second after a fault, in ms. Each row is one run, and the builds
also differ by unrelated work, so **no change's gain is isolated** except that of the JVM options.

| profile and build | kill | SIGTERM | pause |
| --- | --- | --- | --- |
| `orphans`, `023912f` | 786; 786 | 819 | |
| with parallel votes and the 150 ms timeout | 983 | 295 | 590 |
| that, with `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 442 | 393 | 492 |
| without those options; with the client's changes and the AOT cache, and no ledger | 393 | 279 | 426 |
| all changes, 70 s after a cold start | 459; 393 | | |
| `port`, all changes | 295 | 205 | 328 |

The JVM options were rejected: that cluster warmed up so slowly that it refused decisions during its ramp. A rerun window of 48, or a 24th of the queue, left two more seconds at 200 ms, since
choices overtook the reruns; it is now twice that.

In the `port` run, a kill stalled the group for about 150 ms: 45 until the followers saw the sockets close, 20 for suspects, 40 for confirmations and reports, and 40 for the first block.
The longest stall, with the pause, was 259 ms. Both miss their targets of 100 and 250 ms, and an earlier trace of a handover, about 100 ms, misses 30.

A rolling restart by [the procedure](../docs/operations.md#rolling-restart), 27 s an index, refused nothing and passed `check`. Each group changed leader twice. p99 in ms:

| | single group | several groups | delivery |
| --- | --- | --- | --- |
| before | 55 | 61 | 115 |
| during the 190 s | 90 | 111 | 180 |
| an earlier run that stopped all groups' replicas of an index at once, leaders last | 442 | 754 | 1,114 |

## An overloaded group deposed its leaders

One group on 7 one-core hosts, with 6 coordinators, saturates its leader near 1,800 decisions/s. A ramp to 8,000/s changed the leader 12 times in 135 s. With the detectors
off, followers saw blocks of 250 to 400 ms, silences of 100 to 200 ms, and past 3,000/s a silence of about 1 s every 10 s, whose cause we did not find. Their own timers were only 1 to 3 ms late.

| input to the timeouts | result |
| --- | --- |
| The follower's own lag, with more weight | No signal, as above. |
| The size of committed blocks | The leader controls it. Not built. |
| **The launch bytes that the follower has authenticated** | No change in a ramp to 6,000/s. |
| The same, but not for silence | 3 changes in 30 s of overload. |

The price is that a saturated leader that really pauses stalls its group for 1.8 s. The 150 ms timeout applies only to a leader that has sent in every tick for 5 s.

At 1,500/s, a kill refused nothing once the client queued its commits, but p99 was 0.9 to 1.2 s over the next 30 s, against 188 ms before. An earlier run with a kill, a handover and a pause refused 3,637.

## Not tried

- Announcing an epoch to clients only after the report, so that resent launches do not delay it.
- Serving the group's votes before relayed launches in a saturated leader, or refusing to relay there.
- A smaller rerun window while the coordinator itself is saturated, as when several of its groups change together.
