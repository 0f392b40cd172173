# The example planners left a moved berth booked

**Found** by a model-run tester.

**Symptom.** After another decision had moved a booking, `--cancel` refunded the fee, printed `REVERSED` and exited with 0, while the vessel kept its new berth.

**Cause.** Both examples compensated only the first decision, and the manual did not say how to find the later ones.

**Fix.** After the compensation, both release the leases that the holder still has, and fail unless that commits. The manual describes this, and how to follow the history instead.
The examples do not compensate the later decisions, because one of those may also have moved another vessel.

**Tests.** `test_releases_the_current_lease_of_a_moved_booking`, and the `release` stage of `bin/verify` for the Java example.

**A second case (api-302).** Both examples searched only the booking's terminal, so a lease that had moved to another one stayed. They now search all terminals.
The Python example's holder names the call, `VESSEL@TERMINAL`, so that the vessel's other calls are kept. Its test now moves the lease to another terminal.
