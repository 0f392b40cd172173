# A retry with `branch_ids` got 409 after a move

**Found by** a model-run tester, on real processes. A launch from before a move committed under another id. The same request again got `NOT_LAUNCHED`, although its own branch had won.

**Cause.** An id covers the groups of its effects. The outcome ends the launch, which alone could relate the two ids.

**Options.** The gateway could compute the earlier ids from the winner's recorded effects. That survives a restart, but fails for the usual move, which splits a part: the record lacks the order of effects across parts.

**Fix.** The gateway remembers the launched id of its last 16,384 winners whose id has changed. Another gateway, or a restarted one, still answers `NOT_LAUNCHED`, and a commit with `branches` then gets the outcome.

**Test.** `ZoneMoveIT` launches over HTTP before the move, and commits twice after it.

**What stays.** `LaunchedIdSearch` later let any gateway try the orders. It cannot cover 20 effects in each of two parts, which have 1.4e11 orders, and a hash gives no partial match.
Sorting a launch's effects by zone would leave one order, but would change the id of an equal branch between releases and clients, so that a retry would read as a conflict.
Only an outcome that records the launched id can settle it. That changes the attempt, the votes and both certificate formats, and was not built.
