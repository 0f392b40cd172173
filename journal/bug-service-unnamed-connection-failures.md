# A process that could not connect reported only timeouts

Found by model-run testers. With stale addresses, a revoked key or another cluster at its addresses, a client's calls timed out as if the group were slow.

**Cause.** The transport knew why each socket had failed, but logged most causes at the debug level and passed none on.

**Fix.** `Connection.getFailureCause()` keeps the cause. Timeouts, stalls and status commands name it once 3 connections to a group have failed, and a client logs it once
for each outage. A retired key ends a Java client's calls at once. A gateway still answers 503 then, since its successor can serve the same request.

**Test.** `FailureCauseTest`, `HealthIT` and `MembershipIT`.

**Limit.** A peer that refuses a greeting sends no reason, so the text lists the three possible ones and points to the peer's log.
