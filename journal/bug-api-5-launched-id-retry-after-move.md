# After a move, another gateway answered the retry of a committed launch with `NOT_LAUNCHED`

**Found by** a model-run tester, who restarted the gateway between a commit with `branch_ids` and its retry.

**Cause.** [The first fix](bug-zone-move-retry-with-launched-ids.md) related the launched id to the winner's only in one gateway's memory.

| option | result |
| --- | --- |
| Record the launched id in the outcome. | A lying coordinator could attach a rival's id to its own winner. |
| Record the order of the effects. | Exact, but it changes the attempt, both certificate formats and restores, and helps no commit from before the switch. |
| Sort each branch by zone. | It changes ids and effect indexes, so a retry through an older gateway would conflict. |
| Derive the ids from the recorded effects. | Chosen. A match is a hash equality, so it is never wrong. |

**Fix.** `LaunchedIdSearch` computes the winner's id under each version of the shard map. A move that keeps or merges parts needs one hash. One that splits a part loses the order across the new parts, so the search tries the interleavings, those with the fewest switches first.
It has a thread of its own, a queue of 256 searches, and 4 million steps, which cover every order of 16 effects, and 256 effects in three runs.

**Still open.** A larger, finely interleaved part is found only by the gateway that ran the commit. Another one answers `NOT_LAUNCHED`, which tells the planner to commit with `branches`, as the Python client does by itself.
That error looked like a refusal without an effect, so it now has `"outcome": "UNKNOWN"` (`GatewayIT.findsYesterdaysDecisionWithAnImplicitDate`). Status 504 was rejected: its documented remedy is to repeat the request, which would never end, and programs for 0.3.0 fall back to `branches` only on this code.

**Tests.** `LaunchedIdSearchTest`, and `ZoneMoveIT` with a restarted gateway. `findsTheIdOfALargeBranchWithManySwitches` is expected to fail.
