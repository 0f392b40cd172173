# The ninth launch of a decision ended the first

Found by a model in a review of the gateway, and by a model-run tester of the API. The first planner's commit got 409 `NOT_LAUNCHED` within the 2 minutes that a launch lives.

**Cause.** The gateway kept 8 launches for each decision. Each request for the decision renews them all, so some limit is needed.

**Fix.** A launch beyond 8 ends only once no request has selected it for 2 minutes.

**Test.** `LaunchRegistryTest.keepsEachOfManyLaunchesOfOneDecisionUntilItIsIdle`.

**Cost.** Repeated launches of one decision count against the gateway's limits like those of distinct decisions, and a request for it visits each.

The status page's browser test ended a launch by 8 further ones. Waiting for the idle timeout of 2 minutes instead needed a bound of 180 s.
It now ends the launch by withdrawing a branch after a commit has timed out, within its original bound of 60 s. `LaunchRegistryTest` covers the idle timeout.
