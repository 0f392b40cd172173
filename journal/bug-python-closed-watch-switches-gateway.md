# Closing a Python watch moved its client to another gateway

**Found by** a model-run tester. With the other gateway paused, the next call took 12 s.

**Cause.** A stream that `close` had ended from another thread counted as a failure of its gateway.

**Fix.** A closed watch does not report one.

**Test.** `test_keeps_its_gateway_after_another_thread_closes_a_watch`.
