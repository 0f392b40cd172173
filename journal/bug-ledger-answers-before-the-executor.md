# The ledger answered for commands that an executor would still run, or had refused

Found by a model-run tester, on real processes.

- **How it showed:** a command read `EXECUTED` before the executor's first start, and `REFUSED` after it. A refused command also read `EXECUTED` after a restore whose sources lacked the executor.
- **Cause:** the absence of a shared consumer's state counted as proof that no executor exists.
- **Fix:** from protocol version 5 the state tells applications from shards. The ledger answers only once every application has passed the block, and never for a command from before a restore if the group has had one.
- **Cost:** with a subscriber, the ledger's answer waits for its acknowledgement, up to 5 s. An application consumer that never runs keeps the commands `PENDING`.
- **Tests:** `SharedConsumerTest.leavesTheAnswerToTheLedgerOnlyOnceNoExecutorCanStartTheCommand`, `RestoredExecutorTest.reportsUnknownAlthoughNoSourceShowsAnExecutor`.
