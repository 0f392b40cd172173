# Passing resources to a new filter skipped commands beside a subscriber

Found by a model-run tester, who followed the manual. The commands between the old filter's narrowing and the new executor's start read `PENDING`, and then became `UNKNOWN`.

**Cause.** A first start skips what a subscriber has acknowledged, since that subscriber may have run it. The group cannot tell this case from a subscriber that hands its cranes to a new executor, where not skipping would repeat commands.

**Fix.** The procedure was wrong, and the rule stays. Beside a subscriber, the new executor now makes its first start before the old filter narrows.
The first version of that step lost the old executor's backlog, which the empty filter had passed, as another model-run tester found. The operator must wait for that backlog.

**Test.** `SharedConsumerTest.keepsTheCommandsOfAClosedExecutorWhileAnotherFilterNarrowsBesideASubscriber` checks the new procedure.
