# A replaced shard took silence for an answer, and open moves blocked the ledger

**Found by** model-run testers, on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A shard that started before the replicas stopped with `POSITION_PRUNED` for good. | A silent replica counted as "not pruned". | It needs 3 replicas for "pruned", and 5 for the opposite. It waits a minute, and then fails and keeps its marker. | `ReplacedShardIT` |
| During a move, a coordinator with one terminal's grant could not read its resource. | The client read the target's status, which needs every grant. | From protocol version 5 it reads the resource, and the target's shard refuses until the activation. | `MovedCommandIT.readsAndCopiesTheLedgerDuringAMove` |
| A replaced shard of the target and the move waited for each other. | A copy of the state would lack the pages so far, and the move waits for every consumer. | From protocol version 5 a shard's copy reads those pages from the target's stream, from the position in the move's start. | The same |

If the move has been open for longer than the retention, those blocks are pruned, and only the operator may read the source's pages. The error then says to cancel the move and repeat it, which loses no data. So does an application's.
Letting the move pass the shard instead is unsafe, because the zone's outages must reach it before the activation.
