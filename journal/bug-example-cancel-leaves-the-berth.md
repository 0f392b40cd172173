# The examples' `--cancel` reported success, and left a postponed booking

**Found by** a model-run tester. A booking was postponed beyond the retention of its first decision. `--cancel` printed `ABORTED`, and the call kept its berth.

**Cause.** Both examples took a new abort as proof that nothing was booked. A rerun likewise booked a second berth.

**Fix.** They look at the holder's leases in both cases. A cancellation releases them, and exits with 1 because it cannot refund the fee.

**Tests.** `test_finds_and_releases_a_lease_whose_first_decision_is_not_retained`, and `bin/verify release`.
