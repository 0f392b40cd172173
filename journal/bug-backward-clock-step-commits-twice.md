# A decision from a backward clock step committed twice

Found by a model-run tester. In a group's first retention period, the clocks of its replicas and of a gateway fell by 30 days while a planner committed without a date. They returned, the operator resumed pruning, and the retry charged the fee again.

**Cause.** The group accepts the lower clock's dates, since the first clock may be the wrong one. The resumption raised the date floor past them at once, so the search by name ignored the stored outcome.

**Fix.** Under rules version 5, a resumption after such a contradiction starts the first period again, in which no decision is pruned. Until it ends, a search covers every stored date.
Counting each commit's retention from the higher clock would have failed for a step of over 400 days, and would have kept a week of commits for a year if that clock was wrong.

A clock that is behind from the first block on, and is then corrected, looks like an outage. The group has no evidence against the operator's confirmation, and prunes by the dates that it has certified.

**Test.** `RetentionTest.findsACommitOfABackwardJumpByNameForOneRetentionAfterPruningResumes`.
