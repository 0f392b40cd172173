# `add-branch` reported the wrong date after midnight

Found by a model-run tester of the gateway's fixes. With the date `today`, the response named the current date, although the launch
and its branch ids belonged to the earlier one.

**Cause.** The response took the decision id from the request.

**Fix.** It takes the launch's id, as the other responses about a launch do.

**Test.** `LimitedGatewayIT.reportsTheDateOfTheLaunchForABranchThatIsAddedOnTheNextDate`, on real processes. The tester's script was not kept.
