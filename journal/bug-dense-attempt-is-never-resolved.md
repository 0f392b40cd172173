# A dense attempt could be reserved and never resolved

Found by a model-run tester. In a cluster of 32 groups, a coordinator reserved attempts with 32 short fences, and exited. Their resources stayed unreadable for good.

**Cause.** A batch may have one value for every 5 bytes. The coordinator's batch had other bytes to cover its fences. The participant's batch of `Resolve` requests had none, so the home refused it, with every other request in it.

**Fix.** From protocol version 5 on, each `Resolve` adds 2 values for each fence to the limit. Its other values always fit: 6 of the 8 that a request gets, and 3 for each part's 38 bytes.
A rule that refuses dense attempts would not have freed existing reservations, and the switch now does. Padding the batch would have worked under version 4 too, but only through a field that means something else.

**Test.** `ParsedBatchTest.acceptsResolveRequestsForTheDensestAttempt`.
