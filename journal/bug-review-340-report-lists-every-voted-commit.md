# An acceptance's report listed every retained format 2 commit of the other groups

Found by a model that read the fix of [ops/101](bug-ops-101-three-groups-drop-supplied-part.md).

**Cause.** That fix wrote a `voted_commit` line for each commit by votes that any other group retains, whatever its age. Each later acceptance kept all of them in its heap.

**Fix.** A line needs a commit timestamp above the backup's.

**Tried and failed.** Also requiring a part in the restored group, or a winner below the first rank, dropped a supplied part in 3 of 300 seeds of `RandomRestoreTest.importsEveryFeasiblePartThatEachAcceptanceWasGiven`.

**Test.** `RepeatedRestoreTest.reportsOnlyTheVotedCommitsAfterTheBackup`.

**Cost.** The commit timestamp does not cover the proposal of a voter without a winning part. If such a vote is lost and the timestamp is not above the backup's,
a later acceptance beside a suspended home can name a part as missing instead of applying it. The report still grows with the whole cluster's format 2 commits since the backup.

**Second fix.** For a voter without a part, the bound is lower by `max_attempt_lifetime_ms` and `clock_tolerance_ms`, 32 s by default. `ImportLimitsTest.importsAPartBelowTheBackupOfAVoterWithoutAPart` shows it.
