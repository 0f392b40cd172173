# A leader that pauses before its attachments gets the backoff (open)

Found by a model-run tester that reviewed [the fix for large commits](bug-review-101-large-commit-stalls-limited-links.md). While a backoff is in effect,
a leader that stops between a proposal and its attachments is replaced after the doubled commit timeout, not after the silence timeout. The documents said otherwise.

**Cause.** A reply in transit holds up the leader's heartbeats, so silence is not timed until the block is certified.

**Why it is open.** Consensus sees only whole messages, so a stopped leader and a reply in transit look alike to it, and timing that silence is what stalled groups with limited links.
On healthy disks and links the wait is 12 s at most, and the documents state it.

**Failed attempt.** The leader sent a small announcement before each reply, and silence went untimed only after it. That passed the test below and `LimitedBandwidthTests`.
But the announcement also waits behind the leader's other messages. With followers at 3 Mbit/s and a proposal of 240 KB ahead of it, a live leader was deposed as silent, which starts no backoff.
Without the change, that epoch ended by its commit timeout, which counts toward one. Both runs had 4 leader changes in 5 s. A leader that pauses within a reply also kept the long timeout, by design.
So it shortened a rare, bounded wait by narrowing the protection of limited links, and was left out. A whole fix needs the connection to report the arrival of a partial frame, which was not built.

**Test.** `TimeoutBackoffTests.replacesLeaderThatPausesBeforeItsAttachmentsAsSoonAsWithoutABackoff` is expected to fail.
`replacesLeaderThatPausesBeforeItsAttachmentsWithinTheBackoffMaximum` checks the bound.

**Partial frames, on paper.** Reporting them would not suffice either. The first segment of a reply waits in the leader's uplink behind its replies to the other followers.
Five initial TCP windows of 15 kB take 600 ms at 1 Mbit/s, during which the last follower has received nothing. The test group's links do not model that queue, so a fix needs a run on shaped sockets.
