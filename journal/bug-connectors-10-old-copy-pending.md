# A shard on an old copy reported executed commands as `PENDING`

Found by a model-run tester of the connectors. With the stream stopped at `POSITION_ACKNOWLEDGED`, an executed and a refused
command were both `PENDING`.

**Cause.** The answer came from the state alone, which takes everything after its position as pending.

**Fix.** `GroupWorker.answerQuery` says `PENDING` only after the position check has passed, and `UNKNOWN` once it has failed.

**Test.** `ExternalServiceIT.reportsAnExecutionOnlyOnceAnEarlierCopyOfItsDiskIsDetectable`.

**Cost.** After a start, such a request waits until 5 replicas have answered.
