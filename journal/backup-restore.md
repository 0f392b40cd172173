# Backup and restore

Every restore is a rollback, and a replica that has been rolled back can sign a second block for a sequence.

| option | outcome |
| --- | --- |
| Copy all 7 data directories back | Rejected. The group forks silently within an epoch, and honest replicas become provable double signers. |
| Allow only a final backup that retires its source | Rejected. It does not help after a disaster, and a copy of the backup could be restored twice. |
| Always set the lost-votes marker | The default. It is safe, but a replica with the marker needs 5 intact peers, so it cannot revive a group. |
| Restart in an epoch that was never used | Chosen for whole groups, behind explicit options. |

The new epoch cannot be the backup's plus a constant, since two restores of one backup would share it. The Unix
time in milliseconds needs no surviving state, and leader changes are far slower than that. It is the one place
where a clock affects safety, so it is the operator's act and is checked against the backup's epoch and against
earlier restores on the host.

The operator must type the backup's last sequence; [lossy-restore.md](lossy-restore.md) covers the commits
after it. A backup includes the log and not only a checkpoint, so that 3 survivors
suffice for a restore without loss: every commit was prepared on 5 replicas.

The backup takes hard links to RocksDB's files and checks that its manifest did not change meanwhile, which needs
no cooperation from the running replica. The log is copied record by record. A file copy would read early
segments before later ones, and the later headers would make a torn copy look like damage.

File digests were at first the only check. They are computed from the source, so one flipped bit in a table passed
both commands, and all 7 restored replicas exited when they first read it. Both commands now verify their own copy.
RocksDB's `verifyChecksum` covers tables only, so a scan reads the blobs. A truncated RocksDB manifest opens
without an error, as an older state, so the log must also hold every block from that state on.

## Prepared blocks

A log can end with a certified block that a leader change then replaces. A restart committed that block, below its cut, where a conflict is a fork.

| option | outcome |
| --- | --- |
| Keep the block, and declare the cut below it | Rejected on paper. The alarm stays silent, but the block's decisions get second winners, and the import meets wrong versions. |
| Always cut at the last commit proof | Rejected. Proofs are logged without a sync, so 3 survivors could lose a certified commit. |
| `backup` waits for a proof that outranks its certificates, and removes the later ones | Chosen for running groups. It cannot help with a leader that crashed holding the only certificate. |
| `restore` discards prepared blocks unless the operator confirms 3 survivors | Chosen for the rest. No file shows whether the group ran after a backup, so only the operator knows. |

Old backups need this too: the one in the 0.1.0 data set has a proof for block 172 and a certificate for 173.
