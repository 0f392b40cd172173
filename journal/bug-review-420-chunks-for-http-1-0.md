# An HTTP/1.0 client got a chunked effect stream (review/420)

**Found by** a model-run tester of the APIs, as a lead. A client or proxy that speaks HTTP/1.0 takes the chunk sizes for part of the events.

**Cause.** The gateway ignored the request's version. It also kept an HTTP/1.0 connection alive without saying so.

**Fix.** Such a stream has no transfer encoding, and ends with its connection. A kept connection gets `Connection: keep-alive`.

**Test.** `HttpServerTest.sendsEventsWithoutChunksToAnHttp10Client` and `confirmsKeepAliveToAnHttp10Client`.

**Cost.** None.
