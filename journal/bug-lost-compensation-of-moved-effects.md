# A compensation answered `REVERSED` after a restore had lost its effects

**Found by** a model-run tester, on real processes. A zone moved out, its source was restored, and the zone moved back. A booking was compensated, and the group was restored again. The repeated call returned `REVERSED`, while the lease and the fee stood.

**Cause.** A group reports a missing compensation only beside the original's applied part. Here it had only the original's moved effects. The compensation's branch id matched the whole reversal, so the client never read its parts.

**Fix.** The client reads the compensation's own part in each group with moved effects, as it does beside a repair. Setting the flag in the group would have changed a certified answer. It costs one read, only after such a restore.

**Test.** `CompensationTest.failsIfARestoreHasLostTheReversalOfMovedEffects`.
