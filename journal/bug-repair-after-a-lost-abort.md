# `group repair` applied a replaced part after a second restore

Found by reading, after three finds of model-run testers in the same mechanism.

- **How it showed:** the operator aborted a repair and replaced its part. A second restore lost the abort, and `group repair` committed the repair too.
- **Cause:** the command took "the repair has no outcome" for "nobody has given it up". That holds only while the group has lost no block since a plan first named the repair.
- **Fix:** one rule in `LateRepairs`. The command commits a repair only in the history whose plan first named it. Any other is `UNCONFIRMED` until the operator
  passes its name to `--confirm`. The steps carry the restart epoch, so a restore during the command refuses them. The rule also covers a lost abort of a compensation.
- **What failed:** the first version skipped a plan that neither the group nor the directory had, and took the repairs that a later plan had inherited for new ones. Such a plan now makes every repair `UNCONFIRMED`.
- **Rejected, on paper:** a signed give-up in the membership log. It needs a second way to abort and a refusal of the first, a planner's compensation cannot sign one, and every host would keep an entry for each part.
  Trusting the external service's record for the abort fails too, since it lacks its last blocks.
- **Cost:** a repair that nobody gave up needs a confirmation after a second restore, even after one that lost nothing. The replicas cannot tell the two cases apart.
- **Test:** `RepairTest.repairsNoReplacedPartAfterARestoreHasLostTheAbort` and `needsAConfirmationOfOnlyTheRepairsFromBeforeTheLastRestore`.
