# A dropped request could block a catch-up for 2 minutes

Found by a model-run tester that reviewed [the adaptive page timeout](bug-core-31-catch-up-floods-limited-link.md), as its regression.
After a slow catch-up, one source that dropped a request blocked all others for up to 120 s, even hours later.

**Cause.** Only prompt pages lowered the timeout. A late duplicate also cleared its source's failure, so a slow source was waited for again.

**Fix.** The timeout expires after 30 s in which no page advanced the chain and fewer than 3 requested sources were silent.
A late duplicate clears the failure only if it came within the raised timeout.

**Failed attempt.** A cap of 30 s on the timeout itself brought the flood back at 2 Mbit/s: the copies of the first page take longer than that to drain.

**Test.** `LimitedBandwidthTests.replacesSourcesThatDropRequestsLongAfterASlowCatchUp`, `replacesASourceThatDropsARequestDuringASlowCatchUp` and `doesNotWaitForASourceWhoseLastPageWasLate`.

**Cost.** On a link that needs over 30 s for one page (2 MiB at about 0.5 Mbit/s), pages are again fetched from several sources.

[A slow source could still stay preferred](bug-core-50-slow-source-stays-preferred.md), which is fixed separately.
