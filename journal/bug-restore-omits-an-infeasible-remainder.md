# A second restore did not name a part that the first had left incomplete

- **Found by** `simulate --zone-moves --seed 93` at 991c77ce, as `NAMED_LOSS`. The moves were incidental.
- **How it showed:** the record had applied a part to only some of its resources, and the rest was infeasible, so the first acceptance marked and named it.
  A second restore from a later backup kept the mark, but its report omitted the part.
- **Cause:** the scan took an earlier plan's `missing_parts`, but not its `partial_parts`, and the step that marks a remainder records no `MissingPart`.
- **Fix:** the scan also reads the state of each earlier partial part of a suspended group. The part gets no repair, as before.
- **Test:** `RecoveryPlanTest.namesAnInfeasibleRemainderAgainAfterAnotherRestore`.
