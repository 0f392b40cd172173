# A restarted planner could not repeat its requests

Found by a model-run tester of the fix for [a standby's launch](bug-api-1-standby-launch-takes-branches.md). After a repeated
`launch`, `add-branch` got a final 409, and launching again did not clear it.

**Cause.** The first fix compared the launches' current branches, which the planner's own earlier additions had changed, and it
had no way to name a launch.

**Fix.** Launches that began with equal branches count as repetitions, and `launch_id` resolves every other case.

**Test.** `GatewayIT.addsAndWithdrawsBranches`.

**Cost.** None.
