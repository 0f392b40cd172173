# review/70: a second restore dropped the mark of a missing part

Found by `RandomRestoreTest`. A home and a participant are restored, and the participant resumes first. The
home's acceptance then imports a commit, and marks its part in the participant as missing. The participant is restored
again, from a backup between its resumption and that mark, and then had neither the part nor the mark. By the code of
`Compensator`, a compensation then failed with the retryable `UNAVAILABLE` each time.

**Cause.** An acceptance looked for missing parts only among the commits whose timestamps are above the backup's clock.
This commit is older than the backup, and only its mark is newer.

**Fix.** The survey already reads the other groups' results. It now also collects older commits whose verdict does not name
the winning attempt, as that of an import never does. The acceptance reports and marks each whose part is absent, unless it is
marked already or past retention, so that an operator is not told again to commit those effects.

**Tests.** `RestoreLimitsTest.remembersAMissingPartThatAnotherGroupsAcceptanceHasMarked`. `RandomRestoreTest` no longer
excuses a dropped mark, and 1,000 seeds pass.

**Cost.** One more inspection for each 256 such commits, and a new field in its answer under rules version 3.
