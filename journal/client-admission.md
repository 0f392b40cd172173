# Refusing work before a group drowns

## Problem

A fixed limit on unfinished calls (`maxRequestCount`, 4,096) has two faults, both found by arithmetic before
any run:

- It refuses at the choice. By then 7 replicas of each group have run all the branches, which is about 60% of
  a decision's cost in the roofline, so at 10x load the group does little else.
- It is shared by all groups. At 750 decisions/s and a 10 s timeout, one group without a quorum can use it up
  and stop the coordinator's other groups.

## Options

| rule for refusing a launch | why not |
| --- | --- |
| a fixed backlog for each group | No value fits both regimes: 2,048 is 0.3 s of work for 16 clients of a saturated group, and 16 s for 40 coordinators of a slow one. |
| the age of the oldest request alone | At 10x load, 1 s of admissions is 10 s of work, and attempts expire after 2 s. |
| the backlog against what the group answered in the last 750 ms, with a floor | chosen |

Launches that wait only at the read barrier are not counted, so a reservation of a stalled home group does not
make its participants look overloaded. Only the home group and the first branch's groups can refuse a decision.

## A wrong guess

The floor was first 1,024, dropping to 64 as soon as a request was 750 ms old. That shed load in the first
seconds of a cold cluster (22 refusals in 8 s at 300 decisions/s on 2 groups and 7 busy CPUs), although the
backlog would have drained well within the timeout. The floor now drops at 1.5 s, just before attempts start to
expire, and stays low for 3 s, so that sustained overload does not swing between the two limits.

## Retransmission under load

A launch was resent to every replica that had not acknowledged it after 400 ms. On a live TCP connection
that only adds to an overloaded replica's queue. It is now resent only if the replica has answered a later
launch, or has answered none for 400 ms. The gain of this change alone is not measured.

Real overload later showed that this rule oscillates and that reads bypass it; see [overload.md](overload.md).
