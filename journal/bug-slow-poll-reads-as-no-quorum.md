# A slow poll reported a healthy group as without a quorum

Found by a model-run reviewer: `HealthIT` retried its diagnosis for a minute, and its comment named the reason.

**Cause.** A replica had 1.5 s to answer. A process that has just started on a busy host can need longer for its own handshakes, and then counted all 7 replicas as down.

**Fix.** If fewer than 5 answer and no failed connections explain that, the poll is repeated once with 5 s. Later polls of a group that stays silent are short again, so it delays the status only once.

**Test.** `HealthIT.reportsNoLostQuorumForRepliesThatMissOnePoll`. `reportsAConsumerThatIsNotCurrent` asserts its diagnosis once again.
