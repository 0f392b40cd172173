# The gateway cut off clients that read a large response steadily

Found by a model-run tester of the APIs, in the fix of [the stalled uploads](bug-limit-9-ledger-heap-and-stalled-uploads.md). 24
clients read a page of 5.9 MB at 256 KiB/s while another asked for the same page. 5 responses ended within the body.

**Cause.** That fix also closed the connection of a response that made no progress for 2 s. It saw progress only when the kernel
accepted more bytes, which with a send buffer of 4 MiB is once for each megabyte or so.

**Fix.** The rule for responses is undone. A smaller send buffer would leave the buffers of the receiver and of a proxy, which
hide a steady reader in the same way, and a truncated response is worse than the retryable 429 that the rule saved.

**Test.** `HttpServerTest.keepsAResponseWhoseReaderPausesWhileTheBudgetIsFull`.

**Cost.** Unread responses can hold the budget for up to 2 minutes, as in the earlier releases.
`HttpServerTest.servesALargeResponseBesideOnesThatAreUnreadForAMinute` is expected to fail.
