# Routing around a gateway that is cut off

**Found by** a model-run tester and a model's code review. A gateway that ran but reached no replica held every call and stream behind nginx. A Python watch stayed on one that lacked only some groups. nginx repeated a commit with a `timeout_ms` over 12 s.

**Cause.** A gateway cannot tell its own partition from a group's outage, and nginx sees neither that nor a request's body.

**Options.** None of the rejected ones was built.

| option | verdict |
| --- | --- |
| `proxy_next_upstream http_503` | One group's outage would move all traffic back and forth, and every launch with it. The first gateway also answers only after its timeout. |
| Gateways ask each other | They know neither each other's address nor token. |
| One long `proxy_read_timeout` | A dead host would be noticed after 10 minutes. |
| The proxy caps `timeout_ms` | A weaker promise. |
| **`X-Accel-Redirect` to named locations** | Chosen. It keeps the method and the body, and needs no module. |

A gateway with unreachable groups sends the request on with their count. The second serves it only if it lacks fewer, and otherwise sends it back. The same mechanism selects a longer timeout, and replaces nginx's own test of `wait_ms`.
A stream behind the proxy ends when the count rises, and each minute while it is not 0.
The Python client has no proxy, and compares the gateways' `fenceline_gateway_active_replicas` of the stalled group.

**Cost.** While a group is down, each request takes three hops. If the first gateway notices an outage before the second, launches move for that moment and get `NOT_LAUNCHED`.
Two gateways that each lack a different group leave the first one's group unserved behind nginx.

**Tests.** `test_gateway_pair.py`: `test_serves_calls_and_watches_beside_a_gateway_that_is_cut_off_from_a_group` and `test_waits_for_the_timeout_of_a_long_commit`. `HttpServerTest.redirectsAProxysRequest`.
`test_responses.py`: `test_moves_a_watch_from_a_gateway_that_reaches_only_other_groups`.
