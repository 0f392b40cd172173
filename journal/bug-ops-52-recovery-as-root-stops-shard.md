# A shard did not start after `external recover` or `copy-state` as root

Found by a model-run tester of [the fix of file ownership](bug-ops-23-root-owned-files.md). Both commands exited with 0 and
left `group-G` to root, so the shard's unit exited with 1, and `accept-restore` left the group suspended.

**Cause.** That fix looked for the cluster directory only in a command's own mixins. These two have it in a nested one.

**Fix.** The search includes nested mixins.

**Test.** `DataOwnershipTest.transfersTheJournalThatARecoveryCreates`, which needs root.

**Cost.** None.
