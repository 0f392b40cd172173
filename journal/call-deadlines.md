# One deadline for a call

**Found by** a model-run tester and a model's code review. 800 abandoned searches for free windows ran all their 80,000 reads, and delayed commits for over 40 s. A compensation or a watch took 15 s, so nginx gave up a working gateway.

**Cause.** Each step was a `PendingCall` with its own timeout, and nothing connected a step to the future that the caller held.

**Options.**

| option | verdict |
| --- | --- |
| A timeout on the outer future | It answers in time, but the steps go on. |
| An ambient deadline, restored whenever a step completes | No signature changes, but a caller's own dependent actions would inherit it. |
| **A `CallDeadline` that each step is started through** | Chosen. `Queries` and `SnapshotOpener` now exist once for each call. It replaces the timeout of `ZoneRouter`. |

Any completion of the outer future ends the steps at the next tick, so `cancel`, `orTimeout` and an early failure need no code of their own.
The gateway fails the futures of a request when its connection closes, or when a route with several calls reaches its timeout. A commit and an abort are not cancelled: the planner has chosen, and they have one timeout.
An explanation leaves 1.5 s of its timeout to the status requests that name the cause.

**Cost.** A remainder needs an attempt for each lease that an equal one has replaced, and one of 256 leases took 28 s. One deadline would have ended every such call for good.
`UnfinishedPlans` keeps the skips for a repeated call. It keeps only those with a `VoidWindow`, which the groups check again, so a stale one cannot give a wrong answer.

The first version let a page run into the deadline. A model-run tester showed that 32 concurrent listings of 10,000 resources then all timed out together, and discarded their work, where 0.3.0 had answered in 10 to 20 s.
A page now ends with its token in the second half of the timeout. A small selection is never divided, since its readers may look at one page only.

**What stays.** An attempt that was sent can commit after `UNKNOWN`, until it expires. No client can recall a signed request, and an abort would make the original permanent.
A request that waited in a paused gateway no longer runs, since the end of its connection follows it.

**Tests.** `LargeStateScenarioTest`: `endsASearchAtTheTimeoutOfItsCall`, the two tests of a slow page and `startsNoReadOfASearchAfterItIsCancelled`. `CompensationScenarioTest`: `commitsNothingAfterItsCallIsCancelled` and `continuesARemainderThatHasTimedOut`.
`HttpServerTest`: `endsTheCallOfAClientThatHasGone` and `givesAllCallsOfARequestOneTimeout`.
