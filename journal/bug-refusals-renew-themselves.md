# Refusals outlasted their overload

A model-run tester found two cases, both new with the [overload control](overload-control.md). In each, a limit followed the rate that it had itself admitted, and its own refusals renewed it.

| case | cause | fix |
| --- | --- | --- |
| After a flood of 6 s, a client refused 35 to 40% of bursts of 200 commits for good, on an idle thread. | The limit on the thread's queue is 50 ms of the tasks that have started, which is its capacity only while it is busy. | A refusal renews the limit only in a period in which the queue never ran empty. |
| After 6 s of congestion on a link of 180 ms, refusals grew to 88% on an idle group. Half of the launches were closed. | The rate was at most 1.6 times the answered commits, so it decayed if under 60% of the launches committed. | Refusals no longer renew the limit once the backlog has been below 40% of its limit for 6 s. |

These options for the second failed:

| option | result |
| --- | --- |
| A factor on the rate that integrates the backlog's distance from its target | It made the loop oscillate. In the queueing model, the oldest request rose from under 1 s to 1.3 and 2.5 s. |
| No renewal below 40%, without the 6 s | A real overload stays below that for over 2 s, so the flood returned: 2.3 s. |
| Lifting the limit once the rate has halved | Rejected by reasoning: it would also flood a group whose capacity has really fallen. |

A link whose latency alone exceeds 600 ms still looks like a queue.

**Tests.** `SaturatedClientTest.stopsRefusingTheBurstsOfALightLoadAfterAnOverload` and `AdmissionWindowTest.stopsRefusingAfterAnOverloadAlthoughFewLaunchesCommit`.
