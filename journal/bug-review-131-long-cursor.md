# The stream of a terminal with many groups could not be resumed

Found by a model-run reviewer, by reading, and reproduced in a unit test. With 100 groups, a request with the `id` of an event got
400, both in `cursor` and in `Last-Event-ID`.

**Cause.** An `id` takes about 75 bytes for each group, and the HTTP decoder allowed 4 KiB for the request line and 8 KiB for the
headers.

**Fix.** Both limits grow by the longest cursor of the terminal with the most groups.

**Test.** `GatewayHttpTest.acceptsTheLongestCursorOfATerminalWithManyGroups`.

**Cost.** Each connection can hold 234 more bytes of its request's head for each group of that terminal, before its token is
checked.
