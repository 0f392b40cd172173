# The page showed old and partial figures as current

Found by a model-run tester of the status page, in a browser. A group without a quorum kept a good latency for 30 s, and the worst
latency and the lists omitted a silent group without saying so.

**Cause.** The leader reports the samples of the last 30 s, and only empty lists and sums were marked.

**Fix.** A group that cannot order requests has no latency. The worst latency then starts with `≥`, and each list names the number
of groups that it lacks.

**Test.** `GroupReportTest.reportsNoLatencyWithoutAQuorum`, and "fits 200 groups on one screen" in `status-page.test.js`.

**Cost.** None.
