# ops/124: `check` took a reconstructed outcome for a second one

Found by a model-run tester of restores. After a restore that reinstated every effect, `check` reported a violation of P2 for each reconstructed commit.
Histories with the certificates from before and after the restore also violated P6.

**Cause.** Both comparisons covered the whole outcome, and a reconstructed one has another block and no attempt id.

**Fix.** In a restored group, such a commit is compared by its branch and timestamp.

**Test.** The step `checkReconstructedOutcome` of `RestoreIT`. That cluster has 2 missing parts, so `check` must report exactly those, and pass P2 to P6.

**Cost.** None.
