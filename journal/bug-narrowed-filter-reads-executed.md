# Commands that a narrowed filter had passed read `EXECUTED`

**Found** by model-run testers, in four procedures that change a filter. On real processes, 13 of 15 queued commands never ran, and read `EXECUTED` from `ledger`.

**Cause.** The ledger answered for every command that all executors had passed without a report, except in ranges that four rules had recorded as skipped.
A narrower filter sends the same updates as one that excludes a resource on purpose, so no rule could record it.

**Fix.** One block replaces the ranges and their rules: the last one that had passed when the group's first executor declared its scope. The ledger answers for no later command.
[An earlier fix](bug-named-claims-outlast-their-return.md) had rejected this, because 0.3.0 documents the ledger's answers for unselected commands. Three further fixes of single cases had not ended the false state.

**Cost.** A group can no longer mix a filtered executor with the simulated equipment. The changelog has the upgrade step. The commands of a wrong procedure still never run; they read `UNKNOWN`.

**Tests.** `SharedConsumerTest.StoppedInstance.leavesNoCommandThatANarrowedFilterHasPassedToTheLedger` and `keepsTheLedgersAnswerForACommandThatAFilterHasPassedUnderVersion4`.
