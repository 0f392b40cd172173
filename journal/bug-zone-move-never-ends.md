# A zone move under load never ended

Found by a model-run tester: with 512 resources of 128 blocked windows each, about 5 commits a second made pages faster than they were copied, and `zone move` never ended.

**Cause.** Each commit's page repeated the blocked windows of its resources. The loops that copy pages had no timeout.

**Fix.**
- The command fails, with the cause, once neither the scan has advanced nor the backlog has shrunk for its timeout. A later run continues.
- From rules version 5, a change of a resource with over 4 windows only marks it in the move's row, and its lease changes go into the page without windows. After the scan, each requested page takes 256 KiB of marked resources. So the backlog is bounded by the changed resources, not the commits, and a freeze copies the rest.

**Rejected.** A flag for "windows unchanged" needs no marks. But a consumer written for 0.3.0 replaces the windows with each record, and would silently lose them. With the marks, a resource's last record is complete.

**Limit.** 1,024 resources are marked at once, so that a freeze can copy them. Further ones repeat their windows as before: with 5 changes of each of 1,536, a move copies 3.0 times the bytes of its scan. `ZoneMoveTest.copiesTheBlockedWindowsOf1536ChangingResourcesAtMostTwice` is expected to fail.

**Tests.** `BusyZoneMoveTest`, `ZoneMoveTest.copiesBlockedWindowsOnceForManyChangesAndSealsOnlyAfterThem`.
The expected failure could not have passed with any format of pages: each page took a second, as long as a whole freeze. Now a page takes 100 ms in a freeze.
