# The effects of a late outcome were called moved, although no group had them

- **Found by** a model-run tester, on real processes.
- **How it showed:** a certificate was imported late, the zone moved, and the source was restored again. The report told the operator never to commit those effects again.
- **Cause:** any lost seal above the commit's timestamp counted as having copied them.
- **Rejected:** comparing the seal's history with the outcome's. An outcome has only its home's epoch, and a restore can reinstate a part into a later history. An error in that direction advises a second commit.
- **Fix:** a commit that a move has copied is named, so its outcome is never late. The `RecoveryRecord` lists the moves whose names the scan had, and only another lost seal counts.
- **Limit:** without names, as after a move of version 4, the part still counts as moved, since it may be.
- **Test:** `MovedZoneRestoreTest.callsNoPartMovedThatWasLostBeforeTheMove`, `Version4MoveRestoreTest.marksTheMovedPartOfALateOutcome`.
