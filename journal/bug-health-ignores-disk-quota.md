# `cluster health` passed while the only coordinator was above its disk quota

- **Found by** a model-run tester, on real processes.
- **How it showed:** every commit got `DISK_FULL`, and no alarm, metric or alert said so.
- **Cause:** the quota stops a sole coordinator before the disks are nearly full, which was all that a status reported.
- **Fix:** a status and a metric report an exceeded quota, and 3 such replicas raise an alarm and `FencelineDiskQuotaExceeded`. The replicas stay ready, since they commit for others.
- **Test:** `DiskReserveScenarioTest.raisesAnAlarmWhileACoordinatorIsAboveItsQuota`, and `tools/alerts-test.yml`.
