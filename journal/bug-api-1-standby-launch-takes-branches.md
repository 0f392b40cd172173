# The gateway changed another planner's launch

Found by a model-run tester of clients. With a standby's launch of the same decision, `add-branch` and `withdraw-branch` went to
the newest launch and returned its branches. A planner that committed "the remaining branches" committed the standby's.

**Cause.** These requests named a decision, not a launch.

**Fix.** A launch has a `launch_id`, which these requests accept. Without it, a request that could mean launches that began with
different branches gets 409 `NOT_LAUNCHED`. The tester's script sends no id and expects success, so a copy that launches again
after the refusal replaces it.

**Test.** `GatewayIT.refusesARequestThatCouldMeanAnotherPlannersLaunch`.

**Cost.** A planner that launches one decision twice with different branches must pass the id. Two planners that begin with equal
branches and pass no id still share the newest launch, since nothing tells them from one planner that restarts.
