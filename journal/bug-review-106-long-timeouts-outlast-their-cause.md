# Long timeouts outlasted their cause

Found by a model-run tester that reviewed [the timeout backoff](bug-core-30-nonvoting-member-hides-slow-link.md). Each of three cases showed in a test.

| case | cause | fix | test in `TimeoutBackoffTests` |
| --- | --- | --- | --- |
| 20 s after syncs of 10 s had recovered, an idle group still gave its leader 80 s. | An idle log waited 8 medians for each of the 2 samples that lower the median. | It waits 8 times its last sync, and 10 s at most. | `restoresTheTimeoutOfAnIdleGroupAfterSyncsOf10Seconds` |
| After 4 idle minutes, a stalling leader's first block still got the backoff. | Those doublings never expired. | They apply only to an epoch that begins while the backoff is in effect. | `givesAFirstBlockNoBackoffThatExpiredInAnIdleGroup` |
| Leaders that were deposed for undelivered results raised the commit timeout to 3 s. | Every suspicion of the application counted, although the backoff does not extend the delivery timer. | Only `onRequestTimeout` counts. | `startsNoBackoffForSuspicionsWithoutATimeout` |

An idle group keeps its count of doublings, which the next timeout puts into effect again, up to the cap of 12 s on healthy disks and links.
Clearing it would make a rarely used group with slow disks repeat 5 or 6 leader changes for each request.

**Cost.** An idle replica with a slow disk syncs more often, and a vote may wait for such a sync. A group that needs the backoff loses one more leader if its leader crashes after the expiry.
