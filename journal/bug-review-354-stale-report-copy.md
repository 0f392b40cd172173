# review/354: the report of an interrupted run counted as the final one

A lead of a model-run tester of restores. A copy of `D/restores` from between two runs of one acceptance lacked a part that the second run named as missing, so a later restore could apply it.

**Cause.** Any intact report with a `resumption` line satisfied the membership log.

**Fix.** That line and the logged resumption share a random `run_id`. A report without the last one counts as absent.

**Test.** `RepeatedRestoreTest.requiresTheReportOfTheLastRunOfAnAcceptance`.

**Cost.** One field in each.
