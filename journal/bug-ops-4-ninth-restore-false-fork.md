# ops/4: the ninth restore made an honest group look forked

Found by a model-run tester of the operator's tools. After 9 restores, `audit` with a certificate that the first had
imported raised a fork alarm, which disabled the group.

**Cause.** A receipt declares only the last 8 restores, so none explained the conflict.

**Fix.** A receipt with 8 valid restores excuses a conflict with any epoch below the oldest of them, and `audit` does
not compare such a proof with the chain. A signed summary of the dropped restores would be tighter, but changes the
receipt for every verifier.

**Test.** `RestoreEvidenceTest.excusesAConflictAcrossACutThatReceiptsNoLongerDeclare`.

**Cost.** From the eighth restore on, a real conflict between a later receipt and one from before the oldest declared
restore raises no alarm.
