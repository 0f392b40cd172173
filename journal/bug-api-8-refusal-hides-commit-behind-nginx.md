# Behind nginx, a commit that took effect was reported as refused

**Found by** a model-run tester and a model-run code review. The first gateway committed and died, and the second answered nginx's repetition with 429. The Python client raised an error that means "changed nothing".

**Cause.** `proxy_next_upstream non_idempotent` hid the first attempt from the caller.

**Fix.** nginx marks the repetition, and the gateway answers it with a recorded outcome or as unknown. See [the design](inconclusive-attempts.md). A deployed copy of the configuration must be replaced.

**Test.** `test_answers_a_repeated_request_with_a_recorded_outcome_or_as_unknown`, on the shipped file.
