# A withdrawn branch committed

Found by a model-run tester of the API. A launch had the date `today`, and its commit the day. A withdrawal during that commit got 200, and its branch then won.
Under load, the commit got 429 although its decision was launched.

**Cause.** With another kind of date, the gateway committed a copy of the branches as a new call, so the launch stayed open and the admission window applied.
A withdrawal without `launch_id` also succeeded in the newest repetition of a launch while an earlier one was committing.

**Fix.** The launch itself commits, under the request's id. A withdrawal without `launch_id` gets `CLOSED` while any launch that it would change has a running commit.

**Test.** `LimitedGatewayIT.fixesTheBranchesOfALaunchWhoseCommitSpellsOutItsDate` and `refusesAWithdrawalWhileAnEarlierRepetitionOfTheLaunchCommits`. The tester's script passes, with its admission case.

**Cost.** `Decision` has one more overload of `commit`.
