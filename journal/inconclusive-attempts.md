# "No effect" needs proof

**Problem.** Testers got "changed nothing" for a commit that had taken effect, [behind nginx](bug-api-8-refusal-hides-commit-behind-nginx.md), and `INFEASIBLE` for [a compensation that ran later](bug-api-11-compensation-runs-after-infeasible.md).
Both times a layer repeated a request and passed on only the second answer.

**Invariant.** A layer that repeats a commit, an abort or a compensation after an inconclusive attempt returns a recorded outcome or "unknown".

| layer | owner of the rule |
| --- | --- |
| Python client | `Transport.run_call` |
| a proxy | The header `Fenceline-Repeated`, which `Problem.toResponse` and `DecisionRoutes.requireRecorded` apply |
| gateway | It repeats nothing. |
| Java client | `AttemptRun`: a signed attempt ends only with a certified release or outcome. |

| option for nginx | result |
| --- | --- |
| Remove `non_idempotent`. | Correct, but a planner that uses `curl` gets 502 whenever a gateway dies, where the manual promises a failover. |
| Mark the response with `$upstream_status`. | Every client has to read the header. One that does not gets the wrong answer as before. |
| Set a request header on `proxy_next_upstream`. | Impossible: nginx builds the request once for all upstreams. |
| Repeat through `error_page` in a named location, which sets a header. | Chosen. It keeps the failover, and is right for any client, also that of 0.3.0. |

A proxy that repeats a POST without the header violates RFC 9110, section 9.2.2, and its second answer equals that of a correct run. A hop-by-hop header could tell the client that some proxy is in between,
but the client would then have to report every refusal and every `INFEASIBLE` through any proxy as unknown, and a repetition would never resolve that.

| option for the late compensation | result |
| --- | --- |
| A deadline in the request | It needs synchronized clocks, and a gateway can pause after checking it. |
| Drop the request when its connection closes. | The same race: less likely, but no proof. |
| Record `INFEASIBLE`. | The decision could never be compensated later. |
| Report "unknown". | Chosen. It costs a repeated call, and only after a lost answer. |
