# A zone move under load ignored its timeout

Found by a model-run tester: with 512 resources of 128 blocked windows each, about 5 commits a second made pages faster than they were copied, and `zone move` never ended.

**Cause.** Each commit's page repeats the blocked windows of its resources. The loops that copy pages had no timeout.

**Fix.** The command fails, with the cause, once neither the scan has advanced nor the backlog has shrunk for its timeout. A later run continues.
The repetition remains, since it is part of the certified pages, so such a zone moves only under less load. That is a known issue.

**Test.** `BusyZoneMoveTest.failsAfterTheTimeoutAndFinishesWithoutTheLoad`.
