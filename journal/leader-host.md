# Moving the leadership off a starved host

## Problem

In one run on 50 one-core machines, one of 10 leaders had 11 to 33% of its host's time stolen by the hypervisor, for minutes. The p99 from proposal to commit, over all groups,
was 45 ms instead of 25, and that group's blocks were 48% of the slowest 1% of single-group commits. Its next replica's host was 29% busy, with nothing stolen.
The followers' [detectors](failure-detection.md) tolerate this, as they must: the delays were under 100 ms.

## Options

| option | verdict |
| --- | --- |
| Tighter limits in the followers | They cannot tell a slow leader from a loaded group, so peak load would rotate the leadership. |
| The leader hands over when its own timers are late | The same. |
| The leader hands over when its host's time is stolen | It would rotate forever on a shared host, and could move to a host with two replicas. |
| The same, only if the next leader reports a host that is at most half as busy and half as starved | **Chosen.** It needs one status request, and no change to agreement. |

Steal is counted as a share of busy time, because an idle host loses none. Healthy leaders' hosts had up to 9%, so the limit is 12%, in two samples of 10 s.

## Gain

Stolen time cannot be injected, so there is **one observation** of the gain. A leader's host reached 21%, and it handed over. That group's p50 / p99 from proposal to commit, in ms, for each 10 s:

| before | with the handover | after |
| --- | --- | --- |
| 11.3 / 21; 11.6 / 24; 12.0 / 22 | 13.1 / 40 | 8.6 / 17; 8.5 / 18; 8.7 / 18 |

In another run, 30 groups made 3 such handovers in 9 minutes, at 15 to 21%.

The first case above came before this change. It ended with a stall that deposed the leader, and commits of 500 ms on the slower coordinator.

The leadership cannot skip a replica, so a group whose next host has two replicas keeps its starved leader. Nothing moves a coordinator.

## Removed

Once the leadership could skip members and return, the rule no longer compared the leader with the next host, and it rotated leaders. At 1,500 decisions/s every host had 10 to 25% of its
time stolen, and one group handed over every 15 to 25 s, with a p99 of 450 to 800 ms. One change costs more than the
gain above, so the rule and its sampling of `/proc/stat` are gone. See [choosing leaders](leader-choice.md).
