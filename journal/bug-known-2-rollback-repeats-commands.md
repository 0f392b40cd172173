# A ledger disk that was rolled back ran commands again

Found by a model-run tester of the known issues. A command was reported `EXECUTED`, and the directory was then replaced by a copy
from after the last acknowledgement. The command ran again, unreported.

**Cause.** The shard acknowledged a block only after its commands counted as executed, so the group's record was a lower bound.

**Fix.** A command counts as executed once its entry is synced and the group has certified the acknowledgement. A request for its
state, or for the record, waits for that; the record lists it as `unconfirmed_command` otherwise. An ordinary crash skips nothing,
because the entry stays and is confirmed after the restart.

**Test.** `ExternalServiceIT.reportsAnExecutionOnlyOnceAnEarlierCopyOfItsDiskIsDetectable`.

**Cost.** Such a request takes one more commit round and one more sync while a command is unconfirmed. A group with commands gets
an acknowledgement every 2 s instead of every 5. Delivery itself does not wait: see [the measurements](correctness-costs.md).
