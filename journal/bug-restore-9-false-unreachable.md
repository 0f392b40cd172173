# restore/9: a healthy group that had pruned was called unreachable

Found by a model-run tester of restores. With only format 2 commits, a backup that was seconds old could not be accepted
once another group had pruned a block.

**Cause.** Only a format 1 commit of the group's own could show that the pruned blocks were older than the backup.

**Fix.** Under rules version 3 each retention mark has the hybrid clock, and an inspection returns that of the last
pruned mark. Older marks fall back to the next mark that has one, or to a commit or a vote that a retained block issued.
The bound is compared with the backup's clock or its lowest bound proposal, whichever is lower. Block time was rejected,
since it does not bound a hybrid timestamp.

**Test.** `RestoreAcceptanceTest.acceptsAFreshBackupAlthoughIdleGroupsHavePruned` and
`staysSuspendedIfAnotherGroupHasPrunedWhatFollowsTheBackup`.

**Cost.** A timestamp in each mark. The command still refuses if the restored group had no block for a retention period,
or if another group's hybrid clock is that far ahead: neither can be told from an old backup.

**Open.** `IdleGroupRestoreTest.acceptsAFreshBackupOfAGroupWithoutABlockForARetentionPeriod` shows the first refusal, and is expected to fail.
