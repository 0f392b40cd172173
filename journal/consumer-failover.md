# Consumer failover and command results

## Problem

A ledger shard had no standby. After its host was lost, the documented recovery skipped every command up to the head, also those that had committed while it was down.
A webhook that refused 20 of 20 commands was reported as `EXECUTED`, because only the simulated service could answer.

## Decisions

Only the chosen options were built.

| question | rejected | chosen |
| --- | --- | --- |
| What is an instance? | Processes that share one key. Pruning needs each one's position, and one lost host would rotate the others' key. A `standby_for` field in the cluster file. | An ordinary consumer that names the shared one in its requests. Keys, addresses, host replacement and alerts work unchanged. |
| When does a standby take over? | A lease on the group's clock, with heartbeats: an idle group would store a block each second for ever. | A compare-and-set on a revision, after 3 s of unfinished work without an update. The engine has no clock for it, and a replayed update has no effect. |
| What if the group was down, and not the instance? | Taking over at the timeout, which races with the active instance's retry. | The standby first orders a read, and then waits 2 s more. |
| What is claimed? | Whole blocks: a backlog would make thousands of commands `UNKNOWN`. | A cursor of block and command index, at most 64 commands ahead. |
| Where are pending commands kept? | In the application's store, which must then be copied to the standby. | Nowhere. Each start streams from the group's finished cursor. |
| One active instance for all groups? | An election in one group for the others: its outage would stop them all. | Each group elects its own. |
| How does a ledger standby learn refusals? | The active shard reports each one, and the standby corrects its journal. | Outages go through the stream, so both shards compute the same refusals. The service is simulated, so its claim is its execution, and a takeover leaves nothing `UNKNOWN`. |
| Does the ledger report results? | It would win against the real consumer's refusal, and add a row for each command. | No. It answers only for commands that no executor takes. |
| Does pruning wait for the finished cursor? | A hold in the engine, which nothing would remove after a typing error. | The instance acknowledges only finished blocks. |

Acknowledgements stay a separate request. They belong to one instance's store, are sent every 4 s, and must work under version 3. A shard acknowledges a command only after its claim,
so that `external recover` can take the higher of the two as its bound.

A restore discards claims, and no instance can know all of them: another may have taken over in blocks that it never saw.
So every command up to the bound of the restored timestamps is given up, even by an instance that ran through the restore.

## Measurements

One simulated group got Poisson arrivals of one-command decisions for 10 s, with 0 or 2 executors whose handler returns at once. The simulator charges no CPU time, so the
signature checks of about 90 updates a second are not in these figures. Times are p50 / p99 in ms, at 150 decisions a second.

| linger of an update | launch and commit, without executors | with | from the commit to the start | blocks with only an update |
| --- | --- | --- | --- | --- |
| 20 ms, 3 runs | 6.0 / 17.8 to 18.4 | 6.0 to 6.1 / 18.3 to 18.4 | 23 / 45 to 47 | 28 to 46 of 1,470 |
| 50 ms (chosen), 3 runs | the same | 6.0 to 6.1 / 17.0 to 18.2 | 23 to 24 / 53 to 58 | 4 to 5 of 1,440 |

The longer linger costs a quiet group: at 10 decisions a second a command starts after 61 to 63 ms instead of 27.

The first runs showed commits 0.6 ms slower with executors, and the wrong guess was the blocks that held only an update. It was the simulator: it sends each block of 1 or 2
requests to the execution thread, with a random delay. The table is from runs with the production threshold of 24.

In `LedgerFailoverIT`, on a busy machine, a command that committed after the loss of the active shard and its disk was `EXECUTED` after 5.8 s (one run).

## Verification

`models/consumer_failover.pml` has 3 instances, a process without data, late and repeated updates, and one restore: 7.6 million states, and 5 broken variants that fail.
3 of 17 simulation seeds run 3 executors under `CommandOracle`. The ledger's shards have threads and files, so only process tests cover them.

Two faults showed in the first scenarios. An executor under version 3 opened no connection, and so never learned of the switch.
The first update was sent before any connection was up, and waited 700 ms for its retry.
