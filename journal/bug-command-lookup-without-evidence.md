# Command lookups answered without evidence

**Found by** model-run testers, on real processes, in plain use.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a move, a report was lost, or became another command's final result. | The id named the resource's current group, but effect indexes are per group. | `CommandAnswer.group` is the group that answered. The formatter takes no other. | `MovedCommandIT.keepsACommandsIdAfterAMove` |
| `COMMAND_NOT_FOUND` for a command that had run. | `LedgerClient` took "no part in the group that my shard map names" for "no such command". | `CommandLookup` concludes an absence only from every part of the outcome. | `MovedCommandIT.findsCommandAfterUnseenMoves` |
| The status page reported a replaced shard as down for good. | Only the gateway's own `LedgerClient` followed its client's membership. | Every one does, and `followMembership` is gone. | `MovedCommandIT.learnsOfAShardThroughTheClientOfTheReplicas` |
| "None of its commands has run" for a pruned decision. | An empty lookup counted as a rejection. | `NO_OUTCOME` with `covered_dates`. `NOT_COMMITTED` needs a rejection or an abort. | `MovedCommandIT.saysThatNoCommandHasRunOnlyAfterARejectionOrAnAbort`, `GatewayIT` |
| A wait ended with `UNKNOWN` before the command ran. | The copy of a part's third result has no part, so the lookup found no block, which means "restored". | It reads the merged part, from rules version 5. | `ReadTest.namesTheBlockOfACommandInAPartsThirdResult` |
| A command that was queued for longer than the retention read `EXPIRED` before it ran. A tester suspected it, and a unit test showed it. | Expiry compared only the commit timestamp. | It is `PENDING` until the executors pass its block, from rules version 5. Its report is still not kept. | `SharedConsumerTest.keepsACommandPendingThatWasQueuedBeyondTheRetention` |
| With one rebuilt shard, an executed command read `UNKNOWN` once. | Probably: the other shard had 700 ms to answer, but may await a confirmation for 2 s. | It has 2.5 s. A rebuilt shard now [has the results itself](inherited-ledger-results.md). | None for the timeout |

The same mistake was in the Java lookup of a decision without an outcome. Its caller holds a commit, so a restore may have lost it: the answer is now `UNKNOWN`.

**Rejected.** A group that answers has sent its membership changes first, so a client could follow the moves from owner to owner, and never ask an unrelated group.
But a relayed or ordered answer comes from the leader alone, which may withhold the changes. The outcome needs no such assumption.

**Cost.** A lookup of a command that does not exist needs a quorum and the grants of every group of the winner. A lookup of one that exists costs what it did, unless the shard map is outdated.
