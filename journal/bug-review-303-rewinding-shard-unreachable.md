# review/303: a second restore could not read a shard that was rewinding

A model-run tester of the operator's tools found it by reading. After an acceptance, the shard passes over the reinstated blocks, which is a rewind. If the group failed again meanwhile,
`accept-restore` named the shard as unreachable on every run, since a rewind cannot advance while the group is suspended. `--ignore-unreachable` then dropped the shard's whole record.

**Cause.** `LedgerHistory` refused any status with a rewind. Until a rewind ends, the shard keeps its old position, serves the generation that holds it, and applies no new effect.
It therefore looks like a shard that has not begun to follow the first restore, which the survey already handles.

**Fix.** The refusal is removed. A change of the generation between two pages still fails the check of the parent hash.

**Test.** `SecondRestoreTest.importsTheRecordOfAShardThatWasRewinding` failed with `it is still changing to the new history`, on real engines and a model of the shard.
`GroupLedgerTest.recordsTheRestoredHistoryAcrossARestart` checks what a rewinding shard serves. It was not reproduced on separate processes.

**Cost.** None.
