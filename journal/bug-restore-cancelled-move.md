# A restore that cancelled an open move ignored the target's copy

- **Found by** a model-run tester, on real processes.
- **How it showed:** the target had a decision's outcome in a copied page, and the restored source left it undecided, so a rival won. A later move to that target raised a resource from version 0 to 3 without a commit.
- **Cause:** the scan read no page of a move without a seal. Clearing a copy kept its versions, and the next move had no record for a resource that the source had lost.
- **Fix:** the scan takes the outcomes of every move's pages, unless the source has resumed since a cancellation: that plan has them, or release 0.3.0 has dropped them. From version 5 a target's `clear` drops the versions that it has not given.
- **Trap:** no resource had ever returned to version 0. The listing merges stored rows with recent names, so its result would have depended on when a replica stores a checkpoint. It now remembers removals until they are stored.
- **Test:** `MovedZoneRestoreTest.keepsAnOutcomeThatOnlyThePagesOfAnOpenMoveHave`, `keepsNoVersionOfACancelledCopy`.
