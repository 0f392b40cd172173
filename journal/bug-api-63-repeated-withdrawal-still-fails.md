# A repeated withdrawal still got 409 if an earlier launch had lost the same branch

Found by a model-run tester of the clients, with random requests: launch W and A, withdraw W, launch W and B, withdraw W, and repeat that.

**Cause.** [The first fix](bug-review-132-repeated-withdrawal.md) let both launches remember W, so the repetition was ambiguous.

**Fix.** Only the launch of the latest withdrawal without a `launch_id` remembers the branch.

**Test.** `GatewayIT.answersARepeatedWithdrawalOfABranchThatAnEarlierLaunchAlsoHad`.

**Cost.** None.
