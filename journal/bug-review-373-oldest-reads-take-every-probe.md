# The oldest reads took every retransmission to a silent replica (review/373)

**Found by** a model-run tester, by reading [the read retransmission fix](bug-review-370-read-retransmissions-block-client.md). It was shown only in a unit test.

**Cause.** The 32 retransmissions of each interval went to the first reads that were due. If those waited at the read barrier, a later
read that was lost was not repeated until the replica sent a reply.

**Fix.** After an interval in which more than 32 were due, the retransmissions are sampled at random.

**Test.** The client's `ReadTest.retransmitsEveryReadToASilentReplica`.

**Cost.** None.
