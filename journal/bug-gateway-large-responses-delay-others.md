# Large responses of a gateway delayed or refused other requests

Two known issues of 0.2.0, found by model-run testers. Clients that stopped reading large responses made others get 429 for 50 s,
and hundreds of full history pages made other requests time out.

**Cause.** An unread response kept its share of the 64 MiB for bodies, because TCP shows no difference between a slow reader and one that has stopped.
History pages were formatted on the thread that serves every request.

**Fix.** Once half of that memory is in use, a large response is written to an unnamed temporary file and sent from there, so nobody has to tell the two readers apart.
The other half stays free for uploads, and for the responses that are being written. The files have a budget of 1 GiB with the same rule for stalled readers.
History pages are formatted on a thread of their own.

**Tests.** `HttpServerTest.servesALargeResponseBesideOnesThatAreUnreadForHalfAMinute` and `ResourceRoutesTest.answersAnotherRequestWhileItFormatsAHistoryPage`, which were expected to fail,
and `HttpServerTest.sendsWholeResponsesFromFilesAndKeepsMemoryForUploads`. The earlier tests of the memory budget run with no files, so that two responses still fill it.

**Cost.** Up to 1 GiB of temporary space. Clients can still fill both budgets, with 17 times as many bytes.
