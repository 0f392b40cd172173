# review/353: the missing parts of an ignored home are never named

A lead of a model-run tester of restores. A participant is accepted with `--ignore-unreachable` while a home is down. Its lost parts of that home's commits are neither named nor marked, also when the command is repeated.

**Cause.** A repetition after the resumption only signs and announces the restore.

**Fix.** Unless the report shows that every group was read, the repetition checks each commit of the other groups for its part in the restored group, and the reverse. It names and marks the absent ones.
A part is reserved before its commit, so the check also holds under load.

**Test.** `RepeatedRestoreTest.marksTheMissingPartOfAnIgnoredHomeOnceItReturns` and `marksTheMissingPartOfAnIgnoredParticipantOnceItReturns`.

**Cost.** Such a repetition reads all retained blocks, and exits with 1 if a group is suspended or has pruned the blocks in question.
