# Explanations made unrelated reads time out on a slow link (api/120)

**Found by** a model-run tester of [the read retransmission fix](bug-review-370-read-retransmissions-block-client.md), which caused it. With a
round trip of 2 s and 10 explanations a second, 22 of 300 small reads got 503 from a healthy group.

**Cause.** An explanation reads with a timeout of 1.5 s. `ReadBacklog` took each such expiry for a queue at the replicas, and deferred new reads.

**Fix.** Only a read with the client's own timeout records its expiry.

**Test.** The client's `ReadTest.defersNoReadAfterTheShortTimeoutOfAnExplanation`. With the tester's script, none of the 300 reads fails.

**Cost.** None.
