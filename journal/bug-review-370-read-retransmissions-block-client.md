# Retransmitted reads kept a client from its group for minutes (review/370)

**Found by** a model-run tester of the gateway, which saw 503 once after about 200 concurrent large reads. A model-run review reproduced it.

**Symptom.** 200 HTTP clients read a history page of 10 MB (170 commits of 60 lines with a memo of 1,000 bytes), and repeated the request after
a 503 for 40 s. 3 replicas were paused for the first 12 s. No read succeeded, and 90 s after the last reader the gateway had not recovered.
Another gateway committed. No answer was wrong.

**Cause.** The client sent each unanswered read 7 times in 10 s, also to a replica that had not reached the first copy. A replica
evaluates every copy, even after the call has timed out, and the client's later requests wait behind them on the same connection.

**Fix.** `ReadBacklog` infers each replica's progress from its replies, as `ReplicaHealth` does for launches. A replica that is answering
earlier reads gets no retransmission, and a silent one gets 32 in 2 s. While a replica answers reads that have timed out, new ones wait in the
client, so callers that retry cannot lengthen the queue without bound. One read a second still passes, and its answer ends the wait: a faulty
leader could otherwise prolong it by relaying old replies slowly.

**Test.** `ReadTest.repeatsNoReadToAReplicaThatIsAnsweringEarlierOnes`, `limitsTheRetransmissionsToASilentReplicaUntilItReplies` and
`defersReadsWhileAReplicaIsAnsweringExpiredOnes`. On real processes, with one run each on 10 shared cores:

| readers | pause | pages served in 45 s, before and after | recovery after the last reader, before and after |
| --- | --- | --- | --- |
| 400 | 3 s | 74; all 400 | 63 s; under 1 s |
| 200 | 12 s | 0; all 200 | 37 s; 2 s |

An earlier pair of runs without the fix took 86 s and over 90 s to recover.

**Cost.** A dropped reply that no later one follows is requested again after 1 to 3 s instead of 300 ms. If more than 32 reads are lost on the way to
a silent replica, the others are repeated only after its next reply.

**Limit.** [Pages are now smaller](bug-api-100-history-pages-stall-gateway.md). A burst beyond the gateway's capacity still gets retryable 503 responses, and delays
that gateway's commits while it lasts.
