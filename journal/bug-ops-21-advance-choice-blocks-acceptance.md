# ops/21: a recovery during the suspension blocked the acceptance

Found by a model-run tester of the operator's tools. After the documented `external recover --commands execute` on an
intact shard, every `accept-restore` said that its recovery was unfinished.

**Cause.** The fix of known/4 refused any unfinished recovery. A recovery ends only at a delivery, a suspended group
delivers nothing, and a superseded one never ends.

**Fix.** Only the last recovery counts. One that executes commands and covers this restore is the operator's statement
that the data is current, so the shard is a complete holder. One that skips commands still needs `--ignore-unreachable`,
since the shard has lost what it delivered.

**Test.** `RestoreAcceptanceTest.trustsAShardWhoseDataTheOperatorHasDeclaredCurrentDuringTheSuspension`.

**Cost.** None.
