# An executor that lost one group ended in all

**Found** by a model-run tester, who took an emptied group from a consumer with `member edit`.

**Cause.** `PERMISSION_DENIED` from one group's stream or update ended the whole executor.

**Fix.** It is now handled like an unknown shared consumer: the instance stops in that group, and ends only if every group [keeps refusing it](bug-swapped-group-ends-the-executor.md). It sends that group nothing until its cluster file has the group again.

**Tests.** `CommandClaimScenarioTest.continuesInItsOtherGroupsAfterItLosesOne` and `resumesInAGroupThatItLosesAndRegains`.
