# The gateway changed another planner's launch

Found by a model-run tester of clients. With a standby's launch of the same decision, `add-branch` and `withdraw-branch` went to
the newest launch and returned its branches. A planner that committed "the remaining branches" committed the standby's.

**Cause.** These requests name a decision, not a launch.

**Fix.** A request that could mean launches with different branches gets 409 `NOT_LAUNCHED`. A planner can always launch its
complete list instead, so no launch id was added. Equal launches, as from a retry, count as one.

**Test.** `GatewayIT.refusesARequestThatCouldMeanAnotherPlannersLaunch`.

**Cost.** A planner that launches one decision twice with different branches cannot add to the second launch. Two planners with
equal launches still share one, since nothing tells them from a retry.
