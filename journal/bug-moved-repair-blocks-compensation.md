# A repaired booking could not be compensated after a move and a second restore

**Found by** a model-run tester, on real processes without a complete record. Each compensation got `EFFECTS_LOST`, while the lease and the fee stood in the move's target.

**Cause.** The plan marked the original's part as moved, because the move had copied its repair. It took moved effects only from the original's names, and the move had named the repair.

**Fix.** The plan takes them from the names of the lost repair.

**Open.** If one move has copied some of the original and a later one some of its repair, the effects have two commit timestamps, to which their lease origins are relative. One record cannot hold both, so that compensation still fails.

**Tests.** `MovedZoneRestoreTest.repairsOnlyTheRestOfARepairThatAMoveHasCopied`, which had pinned the failure, and `recordsNoMovedEffectsOnceMovesHaveCopiedBothAPartAndItsRepair`.
