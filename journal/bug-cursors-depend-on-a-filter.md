# Cursors stood for claims that an earlier filter had never made

A model-run tester broke [the named claims](bug-named-claims-outlast-their-return.md) in plain use, each time with a backlog.

| change | effect |
| --- | --- |
| An executor gains a filter and drops it again. | Its returned commands never ran. |
| A filter is widened to another executor's crane. | That executor's queued commands were reported as `UNKNOWN`, and never ran. |
| A new consumer's filter overlaps. | It overtook the other's backlog. |
| The other executor is lost with a claim. | The crane waited without a `stallCause`, and the claim was repeated in every round. |

**Cause.** Two things said whether a command was claimed: its name, and a cursor. A cursor means that only together with the filter that moved it, which the group cannot see.

**Fix.** Under version 5 every claim has a name, and a name belongs to one epoch.

- A change of scope skips nothing for the old cursor, and only version 4's claims still bound a first start.
- A filtered instance reports nothing for its predecessor. The name of an ended epoch reads `UNKNOWN` by itself.
- A filtered first start begins at the slowest filtered state, unless a subscriber has acknowledged more.
- A wait for another's claim is reported after 5 s, and is then repeated once a second.

The cost is one more write of a command's row for an unfiltered executor.

Another model-run tester then found two gaps. A backlog from before `member add` went to the ledger once the old filter narrowed, so a consumer now joins at the slowest filtered state
(`SharedConsumerTest.keepsABacklogFromBeforeANewConsumerPendingWhileTheFilterNarrows`). And a start on any other resource hid the wait for a claim, so that wait has its own time.

**Not fixed.**

- A widened filter can still overtake the other's backlog. Restarting each filtered instance at the slowest state would end that, but it would read and claim a day of commands again whenever another executor has been down for a day.
- A command that has waited behind a reservation for longer than the retention can have no row, since rows are pruned by commit timestamp. Overlapping filters then both run it.

**Tests.** `CommandClaimScenarioTest`: `runsTheBacklogOfAnExecutorThatGainsAFilterAndDropsIt`, `leavesTheBacklogOfAnotherExecutorAloneAfterItsFilterIsWidened` and `reportsAStallBehindTheClaimOfALostExecutor`.
`SharedConsumerTest.startsANewFilteredExecutorAtTheBacklogOfAnother`, and the variant `CLAIM_WITHOUT_NAME` of `models/executor_scopes.pml`.
