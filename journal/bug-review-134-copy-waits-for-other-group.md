# `external copy-state` failed while another group was down

Found by a model-run tester of the APIs. A group that failed under cross-group load left reservations in a healthy one. A copy of
that healthy group then failed after 60 s, waiting for its answers.

**Cause.** The copy takes the certified head so that no outage stops it, but it read each resource with an ordinary query, which
waits for the resource's reservations.

**Fix.** Its queries set `ignores_reservations`. An answer is the applied state at one block in either case, and the stream
supplies whatever applies later, so the copy stays exact.

**Test.** `HeadScenarioTest.readsAPageOfAStateCopyWithoutWaitingForTheReservation`.

**Cost.** One field in `Query`. It changes no certified result.
