# core/34: a stopping gateway answered 500 `INTERNAL`

Found by a model-run tester of the core. During a SIGTERM, command lookups got a final 500 instead of a retryable 503.

**Cause.** A closed `LedgerClient` threw `IllegalStateException` from `readCommandState`, although its other requests fail with an `IOException`.
By reading, the status poller had the same kind of fault: its stopped executor rejects a task, which also became a 500.

**Fix.** Each query of a closed `LedgerClient` fails its future with the `IOException`. A `RejectedExecutionException` is 503 `UNAVAILABLE`.

**Test.** `ClosedClientTest`, and `GatewayHttpTest.reportsATaskThatAStoppedExecutorRejectsAsRetryable`.

**Cost.** None.
