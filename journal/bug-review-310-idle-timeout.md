# The idle timeout cut off slow readers, and never closed a reused connection

Found by a model in a review of the gateway, and by a model-run tester of the API. The test for the first fault showed the second.

**Cause.** The timeout saw only completed writes, so a response that took over 2 minutes ended within its body. After each response on a keep-alive connection, the decoder
also fired a read without its completion, which suspends Netty's idle timer. Clients that vanished between requests kept their share of the 4,096 connections for good.

**Fix.** `IdleDetector` also asks the kernel when the client last took data. The decoder completes its read.

**Test.** `HttpServerTest.closesIdleConnectionsButNotASlowReaderOrARunningRequest` fails without either part.
On real processes, a reader at 8 KiB/s got 3.9 of 12.1 MB before the fix and all after it. An idle keep-alive connection was open after 150 s, and now closes at 120 s.

**Cost.** A slow reader with the token holds its share of the buffers until its response is complete, not for at most 2 minutes. A connection closes up to 5 s late.
