# One runner for each command, across members, moves and restores

## Problem

Model-run testers made commands run twice, run out of order and read `EXECUTED` without having run, mostly by plain use. Failover, results and zone moves had each been tested alone.
The common cause was that the group inferred facts about executors from its current members and their acknowledgements. Members come and go, and it could not even tell a shard from an application.

## Decisions

Only the chosen options were built. The others were rejected by reasoning.

| question | rejected | chosen |
| --- | --- | --- |
| How do two executors exclude each other? | Only a row for each claimed command. It doubles the writes, and a new instance would have to try each command since the finished cursor, in order. | One permanent state for all unfiltered executors. An update declares its scope, and the two kinds refuse each other. Only filtered executors also write such a row. |
| How does a group change from one kind to the other? | Never, as first designed. | At first, a takeover set the scope of its own state. [That was replaced](executor-scopes.md). |
| How does the group learn the roles? | From the ports in the cluster file, which an edit can change. | The switch lists the shards, and later changes carry the port. |
| What does a first start skip? | Inheriting those commands as claims, as first designed. It sends a report for each, and turns the ledger's earlier `EXECUTED` into `UNKNOWN`. | A range of blocks in the group's state, which begins where the ledger's answers end. |
| Where is the confirmation after a restore? | A step of the restored group. A second restore loses it, and a move's target never sees it. | A change in the membership log. Each group derives its hold from the log's order, so a restore before the switch holds nothing. |
| Do the commands from before the confirmation run? | Yes, late, as first designed. A planner retries at once, and the operator cannot withdraw a committed command, so the reconciliation would prevent nothing. The model's `RUN_HELD_COMMANDS` shows it. | No. They become `UNKNOWN`. |
| Which targets of moves are held? | All that ever got a zone from the restored group. | Those whose seal follows the restore point, and their own targets. |
| When is a claim returned? | After a resource has been blocked for some time. A crane with many short commands would still take all claims. | Whenever an even division among the resources says so. It needs no timer. |
| How is a returned claim named? | By resource and cursor, with up to 256 names in each result. | By the cursor alone. Every instance streams from the finished cursor, so it sees that command's resource first. |
| Does `close()` hand over beside a running handler? | Yes: the standby would start that resource's next command too early. | No. |

## What went wrong on the way

- The list of shards was first a field of version 5. Version 4 orders the switch, so every switch was refused.
- A subscriber that becomes an instance of an abandoned state never "joins", so the old rule left it at a pruned cursor for good. With one state for each group it had no other index to use.
- The first version left overlapping filters to the user. But its own remedy made them overlap in time: once an unfiltered executor had got a filter, a second one started at its own old position, and ran the first one's commands again.
- A read that only declares the scope must raise the revision, or the instance ignores its result and reads again.

## Verification

`models/command_lifecycle.pml` has the returns, a subscriber, a revocation, an added group, a move and a restore together, and 9 broken variants.
It is a separate file, since `consumer_failover.pml` already has 7.6 million states for the updates' replays.
The simulator's executors now name different indexes, close, and are revoked, also in the seeds with moves and restores. Its oracle knows a command by its decision and content, checks each resource's order, and checks lookups during the run.
