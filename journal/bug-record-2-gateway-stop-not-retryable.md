# A stopping gateway gave final refusals

Found by a model-run tester that checked a record of requests. On SIGTERM, reads, launches and the retry of a committed decision
got 409 `CLOSED`.

**Cause.** The closed client and a closed decision share one code.

**Fix.** Once the gateway stops, `CLOSED` becomes 503 `UNAVAILABLE`, and 504 `UNKNOWN` for a repeated commit.

**Test.** `GatewayHttpTest.answersNoFinalRefusalWhenItStops`.

**Cost.** None.
