# A leader's slow clock made every commit a final 400

Found by a model-run tester of the API, with `clock_tolerance_ms=60000` and the leader 40 s behind, and with
`max_attempt_lifetime_ms=2000` and the leader 1.8 s behind. The retry of a committed decision got the same error.

**Cause.** The client computes an expiry from the median clock, and the cap counts from the leader's. Its margin covers the tolerance only
up to three quarters of the cap. The third release for an expiry beyond the cap ended the call as invalid input.

**Fix.** Such a release never counts as invalid input. It names the expiry and the maximum, so the client shortens that group's next
expiry by the excess and a quarter of the cap. An expired attempt clears the correction, since the leader may have changed. Refusing those settings
would have stopped clusters that have them.

**Test.** `ExpiryCapScenarioTest`, for both settings, and for the home and a participant.

**Cost.** Under such a leader, each decision needs one more attempt for each group that is behind.
