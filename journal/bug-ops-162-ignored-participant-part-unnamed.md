# ops/162: a repeated acceptance omitted the lost commits that an ignored participant had applied

Found by a model-run tester of restores. The decision was undecided and half applied, and no report had it.

**Cause.** The repetition read only verdicts.

**Fix.** It also compares the applied parts between the backup and the restart epoch with their home's verdicts, and names those without one. The decision stays undecided, since a running group imports no outcome.

**Test.** `RepeatedRestoreTest.namesALostCommitThatOnlyAnIgnoredParticipantHasApplied`.

**Cost.** The repetition reads another group's blocks up to 3 times.
