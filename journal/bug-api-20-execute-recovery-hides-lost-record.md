# `accept-restore` trusted a record that a recovery had just discarded

Found by a model-run tester of the interfaces. During a suspension, `external recover --commands execute` ran on a damaged journal,
or with `--rebuild`. `accept-restore` imported 9 or none of 20 delivered decisions and exited with 0, and one got a second winner.

**Cause.** The fix of ops/21 took every such recovery for the statement that the shard's data is current.

**Fix.** A recovery records `has_lost_entries` after `--rebuild`, damage or a missing directory, and inherits it from an unfinished
recovery that it supersedes. Such a shard stays an incomplete holder.

**Test.** `LedgerDirectoryTest` and `RestoreAcceptanceTest.staysSuspendedIfARecoveryHasDiscardedEntries`.

**Cost.** The acceptance then needs the intact directory or `--ignore-unreachable`. An unfinished recovery of an earlier release
has no such mark, and [counts as marked](bug-review-60-old-copy-counts-as-complete.md).
