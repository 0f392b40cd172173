# A replaced shard inherits the results of earlier commands

**Found by** a model-run tester, and listed as a known issue. Both shards of a group lost their disks in turn, with a complete recovery in between. Every earlier `EXECUTED` and `REFUSED` became `UNKNOWN`.

**Cause.** A recovery skips the commands that may have run. The replicas do not know their results, and it asked nobody else.

| option, judged by reasoning | why not |
| --- | --- |
| Replay the outage lists of the stream. | A group that has pruned, as each does after a week, has no list to start from. A sole shard's lists also follow its changes late. |
| The group keeps a history of outages, and computes the result. | It would also survive the loss of both shards at once. But it is exact only if a sole shard orders its changes through the group too, which changes every procedure after a restore. |
| Copy the peer's snapshot. | The new shard would have no record, which a restore needs. Today's recovery rebuilds it. |
| Read the peer's record. | It has a week of deliveries, and lacks what that peer has inherited itself. |
| **Copy the peer's refusals, and the ranges that it does not know.** | Chosen. A shard already stores results in this form: whatever it has delivered and not refused is executed. |

The peer answers only once the group has confirmed its position at or after the last skipped block, in the same history. Pages end at a commit timestamp, so refusals that arrive meanwhile cause neither a gap nor a repetition.
The results apply only to commands that this recovery has skipped, in blocks through that one. A restore cuts them back to its kept block, since later sequences then name other blocks.

**Limits.** It needs protocol version 5, and a peer that runs. Commands from before a restore of the group stay `UNKNOWN`.

**Tests.** `ReplacedStandbyTest` replaces both shards in turn, by recoveries and copies, and compares every answer with the outages. `ReplacedShardPairIT` does it on real processes.
