# `readHead` failed above a round trip of 500 ms

Found by a model-run tester of the connectors. At 0.6 s `readHead` always timed out, and at 1.1 s no subscription started.

**Cause.** Each poll had a new request id, and a reply to an earlier one was dropped.

**Fix.** The id changes only after a complete poll, and only if the position has moved, so a reply counts however long it takes. A
very long timeout no longer overflows either.

**Test.** `EffectConsumerTest.readsTheHeadAndDeliversOverASlowRoundTrip` and `readsTheHeadWithAnUnlimitedTimeout`.

**Cost.** None.
