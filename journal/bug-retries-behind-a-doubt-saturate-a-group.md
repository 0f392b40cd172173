# Retries behind a reservation in doubt saturated a healthy group

Found by a model-run tester, and present in 0.3.0. With the hot berth reserved by an attempt in doubt, unrelated commits of its group took 0.5 to 3.8 s instead of 13 ms for the whole outage.

**Cause.** About 1,250 blocked calls each retried every 50 ms. That interval renews a claim, but a call behind a reservation in doubt has none.

**Fix.** Such calls of one client share a retry every 10 ms, and none pauses for over 4 s. A few blocked calls are as prompt as before. Hundreds take up to 4 s to notice the end of the outage.

**Test.** `InDoubtRetryScenarioTest`.
