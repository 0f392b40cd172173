# A gateway failed behind a proxy, and on SIGTERM

Found by a model-run tester.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| No event passed a default nginx. | nginx buffers a response. | The header `X-Accel-Buffering: no`. | `HttpServerTest.sendsEventsWithoutChunksToAnHttp10Client` |
| The status page had no assets under a path prefix. | Absolute links. | Relative links. | `GatewayHttpTest.linksTheStatusPageWithRelativePaths` |
| SIGTERM failed the commits in progress. | The shutdown hook closed the client at once. | It waits for the responses. | `HealthIT.completesACommitThatIsInProgressAtSigterm` |

The listener stays open for 1 s after the signal, because closing it resets the connections in its accept queue.
