# A commit could not name its launch

Found by a model-run tester of the gateway, after `launch_id` was added. A planner retried a launch, withdrew a branch with the
`launch_id` that it got, and then sent a stale ranking. The withdrawn branch committed.

**Cause.** A named withdrawal leaves the other launches, and `commit` took any launch with all ids. It refused `launch_id` as unknown.

**Fix.** `commit` accepts `launch_id` with `branch_ids`, and then uses only that launch. Without it, a commit takes no branch
that a named withdrawal has left in an older copy.

**Test.** `GatewayIT.commitsNoBranchThatWasWithdrawnFromTheNamedLaunch`.

**Cost.** A standby must name its launch to commit a branch that the primary has withdrawn.
