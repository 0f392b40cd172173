# Three tests failed in a CI run on a busy machine

Each had passed in every earlier run. The run shared its cores with nine other test clusters.

| test | cause | fix |
| --- | --- | --- |
| `SharedProcessIT.containsAStorageFailureOfOneReplica` | A status request met the missing directory first. Its future wrapped the storage failure, so the log called it an internal error. | The log names the cause. |
| `GatewayHttpTest.reportsBadInputAsAProblem` | A stream's wait for a quorum had the same 10 s as the call, whose timer follows 500 ms later. That timer won, and its error does not name the group. | The wait ends after 8 s. A stream that opens during an outage gets its retryable 503 that much sooner. |
| `RocksStateStoreTest.deletesPrunedResultsFromTheLastLevel` | The test closed its last view while a compaction still wrote the table, and RocksDB looks at such a table again only when another view closes. A replica closes one at each checkpoint. | The test stores empty checkpoints while it waits, with the same limits. |

I first took the third for a slow disk. On contended cores it then stuck in 18 of 60 runs, and in each of those one more checkpoint freed the space within 320 ms.
The first two have no deterministic test; the tests above show them only when the race is lost.

## A fourth, in the next run

The black-box `restore` scenario reported a reversal of a decision without an outcome. That decision's commit had timed out after 10 ms, but had won. It was compensated, and 1.5 s later the group was lost, before any client had asked for its outcome.
Afterwards its lookup got `EFFECTS_LOST`, as documented, so the product was right and the record lacked what the checks need. The workload now looks a decision up right after its reversal. No check is changed.
A loss in the milliseconds between those two calls would still fail the scenario.
