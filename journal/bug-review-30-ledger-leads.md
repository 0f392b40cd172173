# Four smaller defects of the ledger

Found by a model-run reviewer and a model-run tester, mostly by reading. A shard could start during `external recover` or
`copy-state`; it opened another group's journal; its advice for a missing journal repeated the commands of a moved group; and a
`LedgerClient` call after `close` never completed.

**Cause.** The pid lock was tested but not held, the journal's group was not compared, the advice ignored other shards, and a
closed event loop drops tasks.

**Fix.** Both commands hold the lock. The start compares the group. The advice names the condition for `--commands execute`. A
closed client fails the call.

**Test.** `ExternalServiceIT.needsAChoiceForCommandsAfterARestoreThatItHasMissed`,
`GroupLedgerTest.refusesTheJournalOfAnotherGroup` and `ClosedClientTest`.

**Cost.** None.
