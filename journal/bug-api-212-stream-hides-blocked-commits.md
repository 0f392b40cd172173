# A stream looked idle while commits waited behind a reservation

Found by a model-run tester. While group 1 was paused, one of its decisions held a reservation on an account of group 0.
A later commit on that account was certified, but a stream of group 0 sent only `position` for the whole outage.

**Cause.** `StallDetector` looked at the quorum and the head of the subscribed group. Both were healthy: no block had the effect yet.

**Fix.** A subscription's head polls also ask for the oldest unsettled timestamp. If it is unchanged for 5 s at 3 replicas, the subscription is
stalled, and the wait counts as lag. Only while it is unchanged do the polls ask for the waiting reservations, which name the awaited group.
A reservation with no commit behind it counts too, because its own decision may have committed at its home.

**Tests.** `HeadScenarioTest.reportsTheAwaitedGroupAsAStallUntilTheReservationIsSettled`, and `SettlementWaitTest` for liars.
