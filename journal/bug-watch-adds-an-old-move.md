# A current watch ended at a zone move, because it replayed an old one

**Found by** a model-run tester. A watch of group 0 followed its zone to group 1, and then ended with `DATE_OUT_OF_RETENTION` for group 2, to which another zone had left group 1 long before.

**Cause.** `addTargets` took every move after the snapshot whose source was in the cursor now, also if the watch had joined that source only afterward.

**Fix.** It skips a move whose seal the cursor has passed, if a later move leads into that source. The position alone is no proof: a reader with an outdated membership log could pass a seal without adding the target.
So a reader now also waits at the freeze of a move that it does not know.

**Tests.** `WatchedGroupsTest`: `addsNoTargetOfAMoveThatPrecedesTheWatchOfItsSource` and `holdsTheFreezeOfAMoveWhoseTargetItHasNotAdded`.
