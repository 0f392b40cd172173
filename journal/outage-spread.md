# How far one group's outage spreads

**Problem.** In a 20-group run, one group without a quorum for 30 s left 14% of all decisions unknown or refused: nearly
everything on its terminal. Only the decisions that need that group should wait.

`OutageStudy` reproduces it: one terminal of 3 groups, 500 decisions/s, a 2 ms round trip and free CPU. A decision is
**unrelated** if neither its home nor its first choice uses the failed group.

## Causes

| suspect | finding |
| --- | --- |
| The launch barrier waits for reservations in doubt | The main cause. With Zipf traffic, a few reservations cover resources that most decisions use. |
| Attempts reserve elsewhere although their home is down | True: launches acknowledged before the outage let attempts start for seconds after it. They left 113 reservations. |
| Waiting for the launches of lower ranks | Not a cause. An attempt never waited for a fallback. |
| Limits for the whole client | Not a cause. The backlog is for each group, and only the home and the first choice count against it. |

## Timestamp windows

P4 orders a branch after every commit whose certificate was returned before its launch. A participant that cannot reach the
home does not know whether its reservation has committed, or with which timestamp. It does not need to, if it knows an upper bound.

So an attempt names a window, and the home commits only with a timestamp of at most each proposal plus that window. Once
the participant's hybrid clock reaches that limit, everything that it admits gets a higher timestamp, and launches pass.
The argument uses logical clocks only. Skew above the window releases the attempt, and the release carries the home's clock
to the participant for the retry.

| option | verdict |
| --- | --- |
| Skip the barrier where the effects do not conflict | Breaks P4: two ledger lines commute, but their order is visible. |
| Let the coordinator promise never to send `Commit` | A faulty one would break atomicity. |
| Jump the clock to the limit at once, with no barrier at all | Each jump would push other attempts past their limits, and the clocks would run away. The jump waits until the reservation is as old as its window. |
| Use the attempt's expiry as the limit | The terminal would still stall for 2 s. |
| A fixed window | Under overload every attempt would be released. The client uses 4 times its recent attempts' duration, and at least 250 ms. |

## Probing a stalled group

A cross-group attempt now renews its launch first in any group that has fewer than 5 connections, or that has answered
nothing for 150 ms. It then reserves nothing until that group acknowledges again.

## Measurements

Windows and probing together, for seeds 1, 2 and 3. The shares are of the unrelated decisions chosen during the failure.

| failure | figure | before | after |
| --- | --- | --- | --- |
| 3 replicas killed for 30 s | over 500 ms, or no outcome | 94.9, 95.0, 94.6% | 1.7, 1.3, 1.6% |
| | no outcome | 85.9, 86.4, 85.7% | 1.5, 1.3, 1.4% |
| | reservations at the end | 113, 126, 111 | 5, 1, 0 |
| 3 replicas paused for 30 s, seed 1 | over 500 ms, or no outcome | 94.6% | 1.7% |
| | reservations at the end | 113 | 19 |
| the leader paused | over 50 ms, in the next second | 2.6, 4.0, 3.0% | 1.0, 3.1, 2.5% |

The fall in reservations is the gain of probing. The two changes were not run separately. The remaining 1.5% is about the share
whose first choice is infeasible and whose next branch needs the failed group; the study does not classify them.

**A wrong guess:** that the barrier also adds to the normal p99. With it removed, `LatencyStudy` has the same single-group p99
(16.2 ms) and a multi-group p99 of 24.8 instead of 25.0 ms (seed 1). The think time hides it.

## What still waits

Skeen's rule is unchanged. A commit on a resource with a reservation in doubt is certified, but reads and the external service
see it only after that reservation is settled, because the reservation may come first. Such commits count toward
`reservation_quota_bytes`, so a long outage ends with `QUOTA_EXCEEDED` on those resources. With a quarter of the default
quota, the share of delayed decisions in the 30 s outage is 14% (seed 1). [The backlog](commit-backlog.md) later removed that limit.
