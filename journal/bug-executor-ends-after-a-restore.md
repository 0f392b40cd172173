# An executor ended after a restore of its group

**How it showed.** A simulator seed: the executor failed with "position is not delivered", so no instance ran commands.

**Cause.** It subscribes at the finished sequence with the restart epoch, and acknowledged that position. If its first delivery ended at a kept block, whose epoch is lower, the position ranked above the delivery.

**Fix.** It acknowledges only after a delivery.

**Test.** `ConsumerFailoverScenarioTest.resumesFarBelowARestorePoint`.
