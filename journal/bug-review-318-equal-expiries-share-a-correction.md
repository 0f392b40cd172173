# A slow leader's correction expired the attempt in another group

Found by a model-run tester of the API: with 9 groups, 2 of 32 commits timed out.

**Cause.** A release for an expiry beyond the cap names the expiry, but no group. The client shortened every equal expiry, so a healthy group's could lie in the past, and that expiry cleared all corrections.

**Fix.** If several groups have the named expiry, the client corrects none, and makes the decision's later expiries distinct.

**Test.** `CommitTest.shortensOnlyTheExpiryThatExceedsItsCap`. The tester's case was not rerun.

**Cost.** One more attempt for such a decision.
