# A commit with `branch_ids` that raced an abort got `NOT_LAUNCHED`

**Found by** a model's code review.

**Cause.** The gateway closed the launch when the abort began. A commit that arrived before the abort's outcome found neither a launch nor an outcome. No release had that order.

**Fix.** The launch closes when the abort ends. The commit then competes with it in the home group, and both get the one outcome.

**Test.** `GatewayIT.givesACommitWithBranchIdsTheOutcomeOfAConcurrentAbort`.
