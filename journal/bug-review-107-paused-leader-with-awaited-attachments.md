# A leader that pauses before its attachments gets the backoff (open)

Found by a model-run tester that reviewed [the fix for large commits](bug-review-101-large-commit-stalls-limited-links.md). While a backoff is in effect,
a leader that stops between a proposal and its attachments is replaced after the doubled commit timeout, not after the silence timeout. The documents said otherwise.

**Cause.** A reply in transit holds up the leader's heartbeats, so silence is not timed until the block is certified.

**Why it is open.** Consensus sees only whole messages, so a stopped leader and a reply in transit look alike to it, and timing that silence is what stalled groups with limited links.
A fix needs the connection to report the arrival of a partial frame. None was attempted. On healthy disks and links the wait is 12 s at most, and the documents now state it.

**Test.** `TimeoutBackoffTests.replacesLeaderThatPausesBeforeItsAttachmentsAsSoonAsWithoutABackoff` is expected to fail.
`replacesLeaderThatPausesBeforeItsAttachmentsWithinTheBackoffMaximum` checks the bound.
