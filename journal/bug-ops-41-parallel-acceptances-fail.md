# ops/41: simultaneous acceptances of two groups failed

Found by a model-run tester of the operator's tools. One of two `accept-restore` commands in one directory ended after its survey with
`another command is changing the members`, and its group stayed suspended.

**Cause.** Recording the restore in the membership log takes the directory's lock, which no command waited for.

**Fix.** `accept-restore` waits for it up to `--timeout-ms`.

**Test.** `ReplacementChecksIT.publishesARestoreAfterAnotherCommandReleasesTheDirectory`.

**Cost.** None.
