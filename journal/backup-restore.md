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
