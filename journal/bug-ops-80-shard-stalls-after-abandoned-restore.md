# ops/80: running processes did not return to the original history after a restore was given up

Found by a model-run tester of the operator's tools. The restored replicas had run, `accept-restore` had not, and the original directories were put back.
The shard reported `RESTORE_PENDING`, and the gateway answered 504, until each was restarted. A model-run fixer then found that 1 or 2 replicas
that still serve the restore's proof stall a consumer, and make `audit` report a suspension.

**Cause.** Each party kept the highest proven epoch. The proofs of an unsigned restore stay valid after the operator has given it up.

**Fix.**

- A client takes no epoch from a receipt that awaits acceptance. It follows the reports of 3 replicas there, which can decrease.
- `GroupHead` keeps each unsigned restore apart, with the replicas' statuses since its first proof. It is the head if 3 replicas serve it, or the membership log
  names it. It is abandoned while 5 serve another history. Otherwise a stream delivers nothing, so one proof still stops the lost history.
- `audit` uses the same rule, and names the replicas that serve an abandoned restore.

**Tests.** `AbandonedRestoreIT.commitsAndDeliversWithoutARestartOfTheClientOrTheShard`, `AbandonedRestoreAuditIT`, and in `EffectConsumerTest`:
`ignoresTwoReplicasThatServeAnAbandonedRestore`, `reportsNoAbandonedRestoreToANewConsumer`, `reportsTheRestoreThatFollowsAnAbandonedOne` and
`deliversNothingUntilFiveReplicasContradictAProvenRestore`. A script on real processes got 504 from a running gateway before the fix, and commits after it.
That was also so with 2 restored replicas that the gateway and the shard could reach, but the other 5 could not.

**Cost.** Until it learns of an acceptance, a running consumer follows 5 old directories, as a restarted one already did. The first proof of an abandoned restore
pauses a stream until the next poll of the heads. A tool reads a suspended group's new blocks only once 3 active replicas have answered.

A restored replica that reaches its peers is ops/91, whose fix withdraws this way of giving up.
