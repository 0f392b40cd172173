# A compensation returned `INFEASIBLE`, and took effect later

**Found by** a model-run tester. The first gateway was paused, and the second answered `INFEASIBLE`. The first then resumed and ran the same call, which cancelled the booking.

**Cause.** The Python client remembered an inconclusive attempt only if the call ended in an error. Three statuses of a compensation record nothing, so they do not settle that attempt either.

**Fix.** After an inconclusive attempt, a result without a recorded outcome raises `OutcomeUnknownError`. See [the design](inconclusive-attempts.md).

**Test.** `test_reports_an_unrecorded_compensation_after_a_lost_response_as_unknown`.
