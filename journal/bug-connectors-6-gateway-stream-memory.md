# Readers of `/v1/effects` exhausted the gateway's heap

Found by a model-run tester of connectors. Eight readers of branches with a repeated memo, or one reader if the memo had control
characters, ended the gateway.

**Cause.** A delivery is bounded by its encoding, which holds a repeated text once. The gateway formatted all of it before it
wrote anything.

**Fix.** The gateway formats one branch at a time, and waits for the socket after 64 KiB, also within an event. An error event
follows only a complete event, since the blank line after it would make a reader accept a truncated one with its id.

**Test.** `WatchHubTest.writesALargeBlockAsOneEventInBoundedChunks`.

**Cost.** None.
