# A withdrawal removed another planner's branch on another date

Found by a model-run tester of the gateway's fixes. Two planners launched one decision with different branch lists, before and after midnight.
When one withdrew a branch, the other lost its equal branch, whose id no request had named. It was a regression of
[the fix for retried launches](bug-api-62-launch-retry-across-midnight.md).

**Cause.** The withdrawal looked for equal effects in every launch of another date.

**Fix.** It looks only in repetitions of the same launch.

**Test.** `LimitedGatewayIT.keepsAWithdrawnBranchInADifferentLaunchOfTheNextDate`, on real processes. The tester's script was not kept.

A launch after a withdrawal runs the branch again. On a later date it returns a new id, and only a withdrawal of that id removes it.
The withdrawn id cannot commit.
