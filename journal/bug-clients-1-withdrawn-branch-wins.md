# A withdrawn branch committed

Found by a model-run tester of clients and by a model-run tester that checked a record of requests (record/6). After a retried `add-branch`,
or with two equal branches in a launch, a withdrawal left a copy, which then won.

**Cause.** `DecisionHandle` appended equal branches and removed only the first. The gateway kept a branch whose request had
failed, and withdrew from only the newest launch of a decision.

**Fix.** An equal branch is not added again, and a withdrawal removes every copy. The gateway undoes a failed addition, withdraws
from every launch of the decision, and answers a repeated withdrawal with 200. A launch keeps its equal entries, so that
speculations stay aligned with the caller's list.

**Test.** `SpeculationTest.addsAnEqualBranchOnceAndWithdrawsEveryCopy` and `GatewayIT.addsAndWithdrawsBranches`. `LimitedGatewayIT.addsNoBranchForARequestThatFails` covers the failed addition.

**Cost.** A withdrawal also takes the id from a standby planner's launch, whose commit by `branch_ids` then gets `NOT_LAUNCHED`.
