# The gateway cut off clients that read a large response steadily

Found by a model-run tester of the APIs, in the fix of [the stalled uploads](bug-limit-9-ledger-heap-and-stalled-uploads.md). 24
clients read a page of 5.9 MB at 256 KiB/s while another asked for the same page. 5 responses ended within the body.

**Cause.** That fix also closed the connection of a response that made no progress for 2 s. It saw progress only when the kernel
accepted more bytes, which with a send buffer of 4 MiB is once for each megabyte or so.

**First fix.** The rule for responses was undone, so unread ones held the budget for 2 minutes again. A smaller send buffer would leave the
buffers of the receiver and of a proxy, which hide a steady reader in the same way.

**Fix.** `ResponseMonitor` asks the kernel each second when it last sent data, which follows the receiver's window and not the send buffer.
A response loses its connection only after 50 s without data, and only if another body needs its share.

**Test.** `HttpServerTest.servesALargeResponseBesideOnesThatAreUnreadForAMinute`, `cancelsAnUnreadResponseButNotAnOlderOneWithASlowReader` and
`keepsAResponseWhoseReaderPausesWhileTheBudgetIsFull`. On real processes, 6 readers at 8 to 48 KiB/s and 5 that read nothing filled the budget.
Another client got the page after 52 s, one unread response was cancelled, and the 6 were complete. The tester's case truncated none.

**Cost.** While the budget is full, a client that pauses for 50 s can lose its response. Until then a pause looks like an abandoned response, so
other large bodies get the retryable 429. Slow readers hold their shares until they finish.

**What stays open.** Clients that stop reading make others get 429 for 50 s. TCP shows no difference between them and a slow reader whose window
is closed, and the shorter timeout above cut off such readers. Moving a waiting response to a temporary file would free the budget, but the gateway
has no data directory or disk limit, and that was not built. `HttpServerTest.servesALargeResponseBesideOnesThatAreUnreadForHalfAMinute` is expected to fail.
