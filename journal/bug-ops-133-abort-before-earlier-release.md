# ops/133: a lost abort replaced the later, applied commit

Found by a model-run tester of restores. Under 834f8e4 a home resumed without an abort, and the decision then committed. A second restore imported the saved abort.

**Cause and fix.** As in [ops/130](bug-ops-130-home-accepted-by-earlier-release.md): that acceptance did not count as a resumption.

**Test.** `RepeatedRestoreTest.keepsTheCommitAfterAnAbortThatAnEarlierReleaseHasResumedWithout`.

**Cost.** None.
