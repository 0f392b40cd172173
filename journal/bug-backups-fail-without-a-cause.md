# Two backups failed without naming the cause

Found by model-run testers.

- Without `/var/backups/fenceline`, the timer's unit had an unmet condition, which systemd counts as a success. Only an alert showed that no backup existed. The unit now fails with the cause, and `install-host` says so.
- In the operator's directory, `backup` printed "the manifest is missing" for each replica, which reads as damage. It now says that the directory has no data, and names the hosts.

**Tests.** `BackupCommandTest.failsTheTimersUnitWithoutTheBackupVolume`, which runs the unit's command but not systemd, and `StoppedClusterTest.namesTheHostsForABackupInTheOperatorsDirectory`.
