# A launch that was retried across midnight counted as two planners' launches

Found by a model-run tester of the clients. After the same `launch` with the date `today` on two dates, `branches` and `add-branch` without
`launch_id` got a final 409. It was a regression of [the fix for standby planners](bug-api-1-standby-launch-takes-branches.md).

**Cause.** Launches were compared by their branch ids, which cover the date.

**Fix.** They are also compared by a digest of their effects. A withdrawal reaches the equal branch of the other date too.

**Test.** `LimitedGatewayIT.treatsALaunchThatIsRetriedOnTheNextDateAsOneLaunch`.

**Cost.** The gateway formats and hashes each launch's effects once more.
