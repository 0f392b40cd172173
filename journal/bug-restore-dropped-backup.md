# A backup with dropped blocks could never be accepted

**How it showed.** A group was restored from an early backup, which was then lost. `restore` took a later backup of the original history, and every acceptance ended with `CONFLICT`.

**Cause.** `restore` kept every committed block of a backup, and only the acceptance compared it with the signed restores.

**Fix.** `DroppedBlocks` cuts each input at the lowest signed restore point that drops one of its commits, before the choice. If its checkpoint is above that point, the input keeps no block.
The acceptance has no new rule: both results are backups that it already handles, and `restore_plan.pml` already restores from an empty one. `RestoreSimulation` no longer discards such backups.

| option, compared on paper | why not |
| --- | --- |
| Only cut the log | Checkpoints are a second apart, so it rarely applies. |
| Keep the dropped blocks, and undo them in the plan | Two histories would have signed blocks at kept sequences. The fork rules, the voided certificates and the consumers' rebase all tell a lost block by its epoch and sequence. |
| Read the backup's stored results as a second record | Not built. It would help a group without a shard that is younger than its retention. |

**Limit.** After an empty restart, what only the backup has is lost. With a complete record that is nothing. Otherwise `restore` says so, and the acceptance needs `--ignore-unreachable`.
A record that ends below the restore point also loses the blocks between the two.

**Test.** `RestoreLimitsTest.resumesFromABackupWithBlocksThatASignedRestoreHasDropped` and `SecondRestoreIT`.
