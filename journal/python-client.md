# The Python client

**Problem.** The example's 72 lines on `http.client` had no failover, no stream and no types, and took a proxy's HTML error page for JSON.

**Libraries.** `requests` brings TLS, pooling and the proxy variables, and `msgspec` turns JSON into typed, immutable results with a tagged union of effects.
`httpx` would have added `asyncio`, but its last release is from 2024. The stream's parser is 20 lines of our own, because it must drop an event that a lost connection has truncated.

**Unknown outcomes.** A refusal says nothing about an earlier attempt of the same call. So once an attempt may have run, a commit that ends without an outcome raises
`OutcomeUnknownError`, whatever the last error was. A connection that was never established does not count, or one stopped gateway would hide every `INVALID_ARGUMENT`.

**Launches.** A launch lives in one gateway. The client keeps the branches, and ranks by branch instead of by id, so it can commit with `branches` on any other gateway.
After a failed addition or withdrawal it launches again, since the gateway may or may not have made the change.

**Snapshots** are read whole. An iterator could not start again after `SNAPSHOT_EXPIRED`, once it had yielded items of the old snapshot.

**What failed.** `Watch.close` from another thread closed the response under the reader, which raised `AttributeError` in `http.client`. It now only shuts the socket down,
and the reader closes it. The tests' first fixture did not remember a failed start, and so started a cluster for each test.
