# A compensation reported equal effects in another order than it committed them

**How it showed.** `tools/promise-check` compensated ledger lines of -8, 72 and -8. The commit had 8, -72, 8, but `reversing_effects` had 8, 8, -72, so the branch id could not be recomputed from it. Release 0.2.0 was right.

**Cause.** The sort that restores the order after a zone move gave equal effects the index of the first.

**Fix.** The result takes the effects in the reversal's order, one occurrence at a time.

**Test.** `CompensationScenarioTest.reportsRepeatedEffectsInTheOrderOfTheCommit`.
