# A command that was queued under version 4 is denied after the switch

**Found** by simulator seed 41043726, as `COMMAND_FAILOVER`: a command has not started, although no lost epoch had claimed it.

**Trace.** The retention is 4 s. Under version 4, group 2 applies four commands in blocks 207, 266 and 392, about 1 to 2 s after their commit timestamps.
The active executor loses power at 8.7 s with its cursors at block 195, and the switch to version 5 follows at 10.4 s.
At the takeover, at 15.7 s, the group has pruned through block 162, whose mark is from version 4 and has no apply lag.
So reports are pruned through timestamp 806.500 s, while the commands have 805.793 to 806.407 s. Block 645 denies all four claims, and the executor passes them.

**Cause.** This is the recorded cost of [the fix for commands that two filters both ran](bug-queued-command-outlives-its-report.md), commit 1a2f62a0: `CommandReports.claimCommand` denies a claim that can have no row.
With that branch granting the claim, as it did before, the seed passes. The checker is right.
The wait behind the reservation can be short. The executor's lag must exceed the retention, and begin before the switch.

**Not fixed.** Granting such claims again lets two filters both run a command, which is worse.
Raising the lag of the version 4 marks at the switch would help only where those marks are not yet pruned. It changes replicated state, and was not tried.
It stays a [known issue](../docs/known-issues.md).

**Test.** `QueuedCommandUpgradeTest` replays the seed, and is expected to fail.
