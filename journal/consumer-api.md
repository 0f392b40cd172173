# A consumer API that cannot lose an effect silently

## Problem

Release 0.1.0 documented its block stream as the way to write a consumer. A program that followed that page lost 62 of 4,191 effects when its listener threw once.
Decoding the parts plainly gave 794 duplicates, and a missing grant gave neither data nor an error. The ledger took one flipped bit for a torn tail, and an empty disk for a
first start, and delivered commands again. It also called a losing branch's command `EXECUTED`.

## Decisions

Only the chosen options were built.

| question | rejected | chosen |
| --- | --- | --- |
| Who advances the position? | A `poll` loop: a caught exception followed by the next `poll` skips effects. Retrying a failed handler: it hides the failure, and repeats a partial write. | A handler whose failure ends the subscription. |
| When is a position beyond the head? | When 5 proven heads are lower. That was the first idea, and is wrong: a leader can give the proof to the consumer's source alone. A timeout would guess. | When 5 replicas have not executed the block. Any 5 include an honest signer. |
| Is this a first start? | The group has no acknowledgement: they lag by up to 7 s. | `cluster init` formats the journal. The acknowledgement is a second check, for old copies. |
| Damage or a torn tail? | Looking for an intact record after the damage misses the last record. | A marker that is synced after the journal, at the cost of a second sync. Format 1 has none, so only a file that ends within a record counts as torn there. |
| Does the command exist? | An index of commands in the ledger: a shard never sees a decision without a part in its group. | The resource's group answers that, and the ledger only what became of it. |
| What does the record show after a restore? | Both histories with a new cursor type, which changes every reader. | The current history. Segments get a generation, and a view omits replaced blocks. |

A first version judged a position by the first head that arrived. After a restore, one faulty replica could then end a subscription with a
validly signed head of the lost history. A subscription now waits for 3 answers.

## Measurements

All on 4 CPUs of a machine with a load average of 40 to 110, alternating the versions. Latencies are p50 / p99 in ms.

| workload | 0.1.0 | this design |
| --- | --- | --- |
| Scripted replicas, one real shard, a block of 15 effects every 6 ms: commit to delivery | 16.8 / 36.6, 17.1 / 40.5, 17.2 / 41.4 | 17.5 / 40.9, 17.4 / 39.9, 17.1 / 38.6 |
| One real group, port profile at 150/s: `bench` delivery latency | 49 / 175, 42 / 117, 37 / 111 | 54 / 218, 53 / 215, 46 / 146 |
| The same runs: commit latency | 25 / 160, 25 / 115, 14 / 94 | 32 / 187, 30 / 140, 22 / 170 |
| The same runs: journal bytes for each effect | 45 | 63 |

The first row isolates the consumer, and shows no difference beyond its noise. In the whole cluster, whose replicas had changed too, the delivery median rose by 5 to 11 ms
and the commit median by 5 to 8 ms. The cause of the latter was not investigated. The journal grew by 42%, because it now keeps receipts and verdicts for a restore to import.

The documented heap use, 30 bytes plus 1.5 times the holder for each lease, holds only for random insertions into large calendars. Live heap after a full collection:

| state | holder of 16 bytes | holder of 128 bytes |
| --- | --- | --- |
| a resource without leases | 440 | 437 |
| a resource with one lease | 517 | 629 |
| each of 10,000 leases, in random order | 52 | 230 |
| each of 10,000 leases, in ascending order | 72 | 350 |
| each of the remaining leases, after 19 of every 20 are released | 1,454 | 2,142 |
