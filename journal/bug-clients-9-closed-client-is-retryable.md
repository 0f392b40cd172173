# A client that was closed during an outage refused calls as retryable

Found by a model-run tester of clients. Every later call got `RESOURCE_EXHAUSTED`, so a retry loop never ended.

**Cause.** Admission came before the test for a closed client, and closing stops the ticks that renew the window.

**Fix.** The test for a closed client comes first.

**Test.** `OutageAdmissionTest.reportsAClosedClientInsteadOfItsFullWindow`.

**Cost.** None.
