# A filtered executor's claims dropped and reordered commands

Found by model-run testers: 3 of 2,099 commands read `UNKNOWN` after graceful merges, and two filters that select one crane ran its commands out of order.

A later tester lost the returned commands in the documented way of passing resources to a new filter, where they read `EXECUTED` from the ledger.

**Cause.** A filtered executor claims each command by name, and another executor skipped any command with such a name. But a name meant three things: the command is queued or running, its claim
was returned, or its executor has given it up. Only the last justifies a skip.

**Fix.** A return deletes the name. A name of a state that has not finished the command becomes a returned cursor of the other state, which already holds back the later commands of that resource.
Waits are always for an earlier command, so they form no cycle. The waiting executor repeats its claim in each update, which costs one request a round while filters overlap. The warning about overlaps is gone.

A name that remains after every executor has passed its command reads `UNKNOWN`. That takes a crash before the narrower filter.
Letting the ledger answer for no command beside any executor was considered, and rejected: 0.3.0 documents its answers for commands that no filter selects.

The same change names the active instance first in `stallCause`. While it raises the revision, the group records no other instance's new scope, and so named instances that had already restarted.

**Tests.** `CommandClaimScenarioTest`: `runsTheCommandsThatAFilteredExecutorHasReturnedAfterItsFilterIsDropped`, `keepsTheOrderOfACraneThatTwoFiltersSelect` and `runsABacklogInOrderAlthoughTwoFiltersSelectIt`.
`SharedConsumerTest.leavesNoClaimedCommandToTheLedger` and `BusyExecutor`, and `models/named_claims.pml`, which was written with the code.
