# A Python watch stayed on a failed gateway

Found by a model-run tester and a model's code review.

**Cause.** A gateway that reaches no replica still sends `stalled` events, which counted as life. Opening a watch used the stream's silence timeout of 25 s instead of the client's timeouts.

**Fix.** After a `stalled` event, the watch moves if its gateway's `/readyz` fails and another's succeeds. The response head has the attempt's timeout.

**Rejected: reconnect at every long stall.** If the group itself is down, the other gateway is no better, and each reconnect interrupts the healthy groups.
So a gateway that is cut off from only some groups keeps its watches, as does one behind a proxy.

**Test.** `test_moves_a_stalled_watch_only_from_a_gateway_that_is_not_ready` and `test_opens_a_watch_on_the_next_gateway_after_the_attempt_timeout`.
