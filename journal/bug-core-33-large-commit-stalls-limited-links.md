# One large commit stalled a group with limited links

Found by a model-run tester of agreement, with a commit of 1 MB and replicas that each received 3 Mbit/s.

**Cause.** A follower repeated its request for a block's attachments every 150 ms, and the leader answered each one. The replies also held up its
heartbeats, so it was deposed as silent, and no timeout grew for the next leader.

**Fix.** The requests are repeated at doubling intervals, and not while the leader is silent. Until such a block is certified, only its commit timeout applies,
which [the backoff](bug-core-30-nonvoting-member-hides-slow-link.md) extends.

**Test.** `LimitedBandwidthTests.commitsABlockWhoseAttachmentsOutlastTheTimeouts`: without the fix a follower receives 70 MB for 1 MB of attachments, and with it less than 8.
In the tester's script all 157 small calls commit, and the large one does after 52 s and 5 leader changes.

**Cost.** A leader that stops while a follower waits for attachments is suspected after the commit timeout instead of the silence timeout.

**What remains.** The client repeats a late batch with its parts every 2 s, and followers forward it to each new leader. In that run each replica received 23 MB.
