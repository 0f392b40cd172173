# Two planners with equal branches shared one launch

Each saw the other's additions and withdrawals, unless both passed `launch_id`.

**Cause.** The gateway took launches with equal branches for one planner's retries. It added to the newest, and withdrew from all.

**Fix.** It no longer guesses. Without `launch_id`, an addition needs a decision with one launch, and a withdrawal a branch that only one launch has or has had.
A launch that has had the branch counts, since the request may be the repetition of its withdrawal. The price is that a planner that repeats a launch must pass `launch_id`.

**Tests.** `GatewayIT.changesNeitherOfTwoEqualLaunchesWithoutALaunchId` and `refusesARepeatedWithdrawalOfABranchThatALaterLaunchHas`.
