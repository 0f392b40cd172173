# The black-box check accepted a `FEASIBLE` hint for a line that overflows

Found by a model's review of `tools/promise-check`, and confirmed on an altered record. No replica gave such a hint.

**Cause.** The check expected `FEASIBLE` of every branch without conditions. It excused `INFEASIBLE` where the balance could overflow, but never required it.

**Fix.** It expects `INFEASIBLE` if the line overflows on every version that may have been current during the launch.

**Test.** `test_feasible_hint_needs_a_balance_that_does_not_overflow`.
