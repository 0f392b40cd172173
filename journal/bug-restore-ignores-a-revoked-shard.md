# `accept-restore` did not name a revoked shard if the group had a standby

Found by a model-run tester, on real processes.

- **How it showed:** the standby was behind, and the active shard's host was lost with the group. The operator revoked that shard during the suspension, and `accept-restore` exited with 0.
  A decision whose command had run was `UNDECIDED`, and its retry ran the command again.
- **Cause:** the acceptance examined only the current shards, and refused a removal only if no shard remained.
- **Fix:** a suspended group lists the shards that it removes in `RestoreProgress`. These are the removals that its backup lacks, from before or after the failure.
  The result of such a change has the group's generation, so a record shows whether it reaches the removal. If it does not, the shard is `UNREACHABLE`.
  A shard that is added later clears the list, because its own recovery is examined.
- **Rejected, by reasoning:** refusing `member revoke` during a suspension. It delays the revocation of a stolen key, and misses a removal before the failure while the standby is behind.
- **Limit:** the group recognizes a shard's removal by `holds_undelivered_blocks`, so `--discard-undelivered` skips the check.
- **Test:** `StandbyRecordsTest.refusesARecordThatEndsBeforeTheRemovalOfAnotherShard`.
