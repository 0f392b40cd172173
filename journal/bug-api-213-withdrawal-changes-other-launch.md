# After a gateway restart, a planner changed another planner's launch

Found by a model-run tester. A launched, the gateway restarted, and B launched the same decision. A's `add-branch` and `withdraw-branch`
without `launch_id` changed B's launch, and B's commit got `NOT_LAUNCHED`.

**Cause.** The gateway took its only live launch for the caller's. It cannot know of a launch from before its start, on another gateway, or that has expired.

**Fix.** Both requests need `launch_id`, and the rules that guessed the launch are deleted. Those rules had been corrected after five earlier finds.
We rejected refusing the short form for 2 minutes after a start: it leaves the other two cases, and breaks the same programs, only less predictably.

**Test.** `GatewayIT.keepsTheOnlyLaunchFromAPlannerWhoseLaunchIsGone`. The tests of the ambiguous short forms now expect their refusal with 400.
