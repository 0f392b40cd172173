# A repeated withdrawal got 409 beside another launch

Found by a model-run reviewer, by reading, and reproduced on real processes. A decision had two launches with different branches.
`withdraw-branch` without `launch_id` succeeded, and its repetition got 409 `NOT_LAUNCHED`, although the API says that it can be
repeated.

**Cause.** The branch selected the launch. Once it was withdrawn, no launch had it, and the request was ambiguous.

**Fix.** A launch remembers the ids that were withdrawn from it, and a repetition selects it by those.

**Test.** `GatewayIT.answersARepeatedWithdrawalBesideAnotherPlannersLaunch`.

**Cost.** Each withdrawn id counts as 128 bytes of the launches' budget.
