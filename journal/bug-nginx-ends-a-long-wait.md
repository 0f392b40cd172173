# nginx ended a long `wait_ms` with a 504

**How it showed.** A model-run tester sent `wait_ms=30000` for a pending command through the shipped configuration, and got a 504 after 24 s.

**Cause.** nginx took 12 s without a response for a dead host, on each of the two gateways.

**Fix.** A request with a `wait_ms` of 10,000 or more goes to a location with a timeout of 42 s. A longer timeout for the whole route would have delayed the failover of short lookups too. A commit's `timeout_ms` is in the body, which nginx does not parse, so a commit is still repeated after 12 s.

**Test.** `test_extends_the_timeout_only_for_a_long_wait` in `clients/python/tests/test_gateway_pair.py`, with stubs for the gateways.
