# Choosing leaders

## The problem

The leadership only rotated. Four minutes after a power loss of 50 one-core hosts, p99 was still 1.6 times normal, because leaders had moved to hosts with two
replicas. A leader whose link added 15 ms doubled p99 and stayed. [The rules](../docs/leaders.md) replace the rotation, the
[handover from a starved host](leader-host.md), and the wait for a restarted leader.

## Who decides

| option | verdict |
| --- | --- |
| Members advertise their load, and the idlest leads | A liar claims to be idle. Not built. |
| Followers depose a leader whose round trip is an outlier | On paper: two liars lower the threshold to one honest follower, and a loaded leader's queue looks like a slow link. Not built. |
| Hand over repeatedly until the wanted member leads | Each step fences every branch. Not built. |
| **A member can only withdraw itself; the leader hands over when outranked; suspects name the target** | Chosen. One bit in the status gives all replicas the same input, and the leader can drain its blocks first. A lying leader that stays is left to the [old detectors](failure-detection.md). |

"An idle host" became "the fewest replicas in the cluster file". A follower's CPU use barely depends on the load, and the file cannot be forged.

## Skipped epochs broke the rejoin rule

We expected skips to be harmless, because a suspect promises nothing. `disk_loss.pml` refuted that at once. Two undetected rollbacks erase their
confirmations of epoch `e + 2`, and a third member lies. A replica that has reported for `e + 2` and is then wiped learns `e`, rejoins after a commit in `e + 1`,
and votes below its own report. Without skips, `e + 1` was the very epoch in which it had signed. The search finds the fork after 4.3 million states.

| option | verdict |
| --- | --- |
| Each replica names one target, durably | Not live: a split vote never ends. |
| **Rejoin at `e + 7` or later** | No violation in 3.5 million states, with one skip and 3 epochs. |

Epoch `e + 7` has the same leader, so a rejoin no longer moves the leadership. That gave a slow leader a way to clear its followers' delay scores through an accomplice's
requests, so the scores now carry over.

## Results

One-core machines, 5 groups on 23 hosts, one coordinator, 750 decisions/s. Each is one run.

| event | result |
| --- | --- |
| A leader's link adds 15 ms | p99 per second rose from 34-45 to 94-102 ms. The leader handed over after 6 s, two seconds had 180 and 245 ms, and from the ninth on it was 41 to 55 ms, but for one second of 172. |
| SIGKILL, SIGTERM and a pause of 3 s | The leadership returned after 46, 43 and 37 s, with no other change, before returns waited for the compiler. |
| A power loss of all 23 hosts | Two groups resumed under replica 0. The other three returned to it 56 to 58 s after the loss. |

## What went wrong

- **A new cluster moved its leaders.** A leader whose followers started 5 s later took its own recovery for a reason to hand over.
- **Timeouts grew with the skipped epochs.** They doubled for each epoch number since the last commit. Failed epochs are now counted.
- **Returns after 30 s were too early.** The worst second had a p99 of 238 and 205 ms after returns to restarted processes, and 131 ms to one that had only paused. A
  return now waits 120 s, unless the leader has itself just started. Five such returns during a rolling restart had 123 to 238 ms, so its gain is not established.
- **Five leaders stopped at once saturated their coordinator:** p99 was 1 to 2 s for 6 s. Four of the groups then changed again within 7 s, to a lower index that had just become warm or after a timeout.
  Returns are now staggered by group, and the rolling restart staggers its handovers.
- **Stolen time follows load.** An overloaded group handed over twice for it. [That rule](leader-host.md#removed) is gone.

## Two liars could stop a group

The first rules assumed that the ranking cannot affect progress, because it ends in the rotation. `LeaderCollusionTests` refuted that, in simulated time:

| schedule | before | rule added |
| --- | --- | --- |
| Replica 6 deposes every honest leader with rejoin requests, so all are in backoff. Then 6 hands over to 0, which cost it no backoff, and 0 to the only warm member, 6. | No commit in 5 s; epoch 13,335 | A handover to a member in its backoff is no return. |
| Honest replicas prefer 1 or 4. Liars 0 and 3 name each other. "Between two honest choices" is true of epoch numbers, but says nothing about the member there. | No commit in 5 s; epoch 9,733 | A replica signs no median whose member is in its backoff. |
| A faulty coordinator quadruples the timeouts, which then double in step with the epoch age that a rejoin request needs. A leader that proposes nothing renews before each. | A commit took 15.4 s | No renewal of an epoch without a commit. |
| Replica 0 withdraws its offer while the leadership returns to it, so it counts as cold and its backoff never grows. | 8 returns in 900 s; at most 3 now | The target of a return is warm. |
| Replica 0 offers to lead to replicas 1 and 2 only. They hand over, the others choose another member, and only honest members get a backoff. | Further handovers after each such backoff | A failed return starts its target's backoff. |

Rotating after some epochs without a commit was the alternative for the first two. It was not built, because a liar can commit an empty block in each epoch.
