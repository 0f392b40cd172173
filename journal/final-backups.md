# Final backups: the tool chooses the cut

**Problem.** `--keep-prepared-blocks` was the operator's claim that a backup is the highest of 3 intact replicas, taken after
the group last ran. A wrong claim forked the group whenever no holder had the replacing block
([ops/9](bug-ops-9-kept-prepared-block-forks.md)). Nothing checked that the 7 hosts restored the same backup, and an old data
directory started on any host that had no `restart-epoch` file.

| option for the cut | result |
| --- | --- |
| Always cut at the last commit proof. | Never forks, but loses a certified commit whose proof reached only the client. |
| Compare 3 backups that say that their replicas were stopped. | Unsound. The group can run after them and replace the block. `ReplacedBlockIT` builds such backups. |
| Also require that they are recent. | The same within the time limit, and it trusts 3 clocks. |
| **Retire each replica with its backup.** | The 4 others are no quorum, so "after the group last ran" is true by construction. Chosen. |

Retiring cannot be the default of `backup`, since operators also back up replicas that are stopped for maintenance. Forgetting
`--final` is safe: the command cuts at the commit proof, says why, and waits for the confirmation.

| option for the other hosts | result |
| --- | --- |
| Each repeats the choice. | Each needs all backups and the same membership log, and nothing detects a difference. |
| A file that the first host adds to the backup. | It fails on read-only storage, and a later restore would find a stale one. |
| **A token with a checksum of the backup's file digests.** | One backup and one argument for each host. Chosen. It guards against mistakes, not against a hostile operator. |

`restore` moves the old content into a subdirectory, because a data directory is often a mount point or a link, which a rename would break.

**Limits.** A replica that rejoins on an empty disk outdates its final backup, and only another backup or the membership log shows that.
An image of a directory from before its retirement has no marker.

**Tests.** `RestartChoiceTest`, `BackupCommandTest`, `ReplacedBlockIT` and `RecoveryIT.restartsTheGroupFromTheBackupOfThreeSurvivors`.
