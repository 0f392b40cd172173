# A burst of connections to a metrics port stalled for seconds

Found by a run of `bin/verify` on a loaded machine. `ClusterCommandIT.startsOnlyWhatIsNotRunning` read an empty response from the
first of 30 idle connections.

**Cause.** Prometheus's `HTTPServer` listens with a backlog of 3. When the accepting thread is not scheduled, the kernel drops
each further SYN, and each drop costs the client a second. The first connection then passes the request limit of 5 s. Probes and
scrapes meet the same delay.

**Fix.** Replicas and ledger shards serve Prometheus's handlers on the JDK's server with a backlog of 512. The test's assertions
are unchanged.

**Test.** `ClusterCommandIT.checkConnectionBurst` opens 30 connections to a paused process.

**Cost.** None.
