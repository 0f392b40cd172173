# One large commit stalled a group with limited links

Found by a model-run tester of agreement, with a commit of 1 MB and replicas that each received 3 Mbit/s.

**Cause.** A follower repeated its request for a block's attachments every 150 ms, and the leader answered each one. The replies also held up its
heartbeats, so it was deposed as silent, and no timeout grew for the next leader. The client also repeated the batch with all its parts every 2 s.

**Fix.** The requests are repeated at doubling intervals, and not while the leader is silent. Until such a block is certified, only its commit timeout applies,
which [the backoff](bug-core-30-nonvoting-member-hides-slow-link.md) extends. The client repeats over 128 KiB of parts only to a replica that reports them missing.

**Test.** `LimitedBandwidthTests.commitsABlockWhoseAttachmentsOutlastTheTimeouts`: without the fix a follower receives 70 MB for 1 MB of attachments, and with it less than 8.
`LargeBatchScenarioTest` covers the client. In the tester's script every small call commits, and the large one does after 36 s and 4 leader changes; that was 52 s without the client's part, in one run each.

**Cost.** A leader that stops while a follower waits for attachments is suspected after the commit timeout instead of the silence timeout. A repeated large batch
takes one more round trip at a replica that lacks its parts.

**What remains.** Each leader change reruns the launches, and followers forward the batch with its parts to each new leader. In that run each replica received 20 MB.
