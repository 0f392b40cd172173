# The commit backlog

## The problem

[Timestamp windows](outage-spread.md) let a healthy group commit behind a reservation in doubt. Those commits stayed in memory and counted against the quotas, so a long outage refused them,
and then also the coordinator's reservations on unrelated resources. P1 to P4 force neither.

## What must wait

A reservation in doubt may have a certificate, with a lower timestamp than every later commit on its resources. Showing a later commit first could break P4, and releasing the reservation could break P1.
Four replicas cannot prove that no certificate exists: two of them may lie, and the other three may have signed. So these wait: decisions that need the group or conflict with such a reservation, and reads and delivery on its resources.

## Options

| option | outcome |
| --- | --- |
| A larger, separate quota, with compact entries | Rejected on paper. The heap had 26 MiB to spare, which is about 90 s at the design load. |
| One queue on disk for the whole group | Rejected on paper. A read must undo the queued leases of its resource, and would scan all commits. Making it wait instead lets a coordinator starve reads with overlapping reservations. |
| A queue on disk for each resource | Chosen. |

Commits move at a checkpoint, after a second in the queue, so the normal path has no new work. A commit whose verdict arrives after later commits have moved stays in memory, and the two queues are merged by timestamp.
A settlement can no longer apply everything in its own block, so blocks apply 1 MiB each, and followers ask for them too.

## Measurements

`OutageStudy`: 3 groups, 500 decisions/s, 3 replicas of group 0 out for 30 s, certificate format 2. About 2,425 decisions of each run have no branch in group 0.

| failure, seed | without an outcome after 500 ms: before | with the backlog | reservations in doubt | winners with an effect that waits |
| --- | --- | --- | --- | --- |
| killed, 1 | 76 | 0 | 6 | 75%, on 46 resources |
| killed, 2 | 224 | 0 | 6 | 68%, on 35 |
| killed, 3 | 132 | 0 | 5 | 62%, on 44 |
| paused, 1 | 314 | 1 | 33 | 100%, on 219 |

Every winner was applied within 200 ms of the replicas' return. `OutageScenarioTest` checks that each waiting resource has a reservation.

On real processes, with 2 groups at 300 decisions/s and 3 replicas paused for 90 s, the healthy group committed 97, 91 and 100 a second at the start, the middle and the end of the outage. p99 was 43 ms from 10 s after it, and `check` passed.
That was one run, without a comparison.

**Delivery p99 stays as long as the outage.** A handful of reservations cover the busiest resources, and the figure counts a decision as delivered with its last effect. Only fewer reservations in doubt would help:
those of a paused group accumulate until the client's probe after 150 ms.
