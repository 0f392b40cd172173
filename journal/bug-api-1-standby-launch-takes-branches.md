# The gateway changed another planner's launch

Found by a model-run tester of clients. With a standby's launch of the same decision, `add-branch` and `withdraw-branch` went to
the newest launch and returned its branches. A planner that committed "the remaining branches" committed the standby's.

**Cause.** These requests named a decision, not a launch.

**Fix.** A launch has a `launch_id`, which these requests accept. Without it, a request that could mean launches that began with
different branches gets 409 `NOT_LAUNCHED`. The tester's script sends no id and expects success, so a copy that launches again
after the refusal replaces it.

**Test.** `GatewayIT.refusesARequestThatCouldMeanAnotherPlannersLaunch`.

**Cost.** A planner that launches one decision twice with different branches must pass the id.

**What cannot be fixed.** Two planners that begin with equal branches and pass no id share the newest launch. Take the requests
`launch [A]`, `launch [A]`, `add-branch B`, `add-branch C`, with one gateway's token. From one planner that lost the first response,
the last answer must list A, B and C, as it did in `834f8e4`. From two planners, it must not list B. The bytes are equal, and a
connection names no planner, since HTTP clients pool and reopen them. Refusing both was the first fix, which
[broke restarted planners](bug-api-11-restarted-planner-refused.md). Only an id in the request tells them apart. A commit still
takes only the ids that it names. `GatewayIT.separatesEqualLaunchesOfTwoPlannersThatPassNoLaunchId` is expected to fail.
