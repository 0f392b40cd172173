# Confirmed outages were lost, or could not be ended

The first three were **found by** a model-run tester on real processes, and the last by a model-run review of the code.

| how it showed | cause | fix |
| --- | --- | --- |
| A sole shard with over 48 KiB of outages lost its disk, and then ran a command on a crane that was down. | It stored an empty "overflowed" list, and still confirmed the change. | A `set-down` that the group cannot store fails. |
| The same after a restore, or before protocol version 4. | `replace-host` recovered without a list, and nobody saw its output. | An unattended recovery refuses a lost list. After a restore, a sole shard stores even an empty one. |
| With a standby and such a list, no `set-up` passed. | Every change that ended above the limit was refused. | Only growth is refused. The journal takes a change that shortens an overflowed list. |
| A `set-up` that had timed out could apply after a later `set-down`. | A paused shard or a slow link kept the request, and nothing dated it. A `set-down` of a resource that was still down stored no list. | Each change stores a list, and names the role that its sender has read. The shard applies it only if no change has followed, and only the running client repeats it. |

A deadline in the request was rejected: it needs comparable clocks, and an interrupted command would still apply until then.

**Cost.** A sole shard had room for 65,536 outages, and now for about 1,000. An outage change takes one more round trip to the shard.

**Tests.** `RestoredStandbyIT.recoversASoleShardUnattendedOnlyOnceItsOutagesAreStoredAgain`, `LedgerFailoverIT.confirmsOnlyOutagesThatTheGroupCanStore` and `ignoresASetUpThatArrivesAfterALaterSetDown`. `models/shard_outages.pml` was written after the code. The simulator runs no shard.
