# review/353: the missing parts of an ignored home are never named (open)

A lead of a model-run tester of restores. A participant is accepted with `--ignore-unreachable` while a home is down. Its lost parts of that home's commits are neither named nor marked, also when the command is repeated.

**Cause.** A repetition after the resumption only signs and announces the restore.

**Open.** There was no time for a fix, which needs a survey for a running group. `RepeatedRestoreTest.marksTheMissingPartOfAnIgnoredHomeOnceItReturns` is expected to fail.
