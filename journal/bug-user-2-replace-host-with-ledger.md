# "Replacing a dead machine" omitted the recovery of a ledger shard

Found by a model-run tester of the operator's procedures. On the new host, `cluster start` exited with 1 and delivery stayed down.

**Cause.** The shard rightly refuses to start without its journals, but `replace-host` and the procedure treated it like a
replica.

**Fix.** `replace-host` prints the recovery command with the shard's index and groups, and docs/operations.md has the step. The
shard cannot choose for the operator whether commands run again, so the first script, which has no such step, still fails. A copy
that runs the printed command passes, with the same assertions.

**A failed attempt** to make the first script pass. The only choice that repeats no command is a skip, so a prototype ran that recovery into the new
bundle right after `replace-host`. On real processes, one run each:

| case | result |
| --- | --- |
| The shard's disk is lost. | `cluster start` exits with 0 and delivery resumes. But a command that committed while the host was dead never runs, and a later one runs on a crane that had been set down, although nobody chose either. |
| The shard's disk survives, and the bundle is copied beside it. | The bundle's journal overwrites the real one, and that command is skipped. Without the prototype the shard keeps its record and runs it. |
| `cluster start --move-data` | It refuses the journal as used. |

The second case loses data in a procedure that works today, so the prototype was left out. A recovery at the start instead cannot tell a lost disk
from a volume that is not mounted yet. And neither helps once the group has pruned blocks. The report had asked for a start or for the further step to be named.

**Test.** `InitCommandTest.namesTheRecoveryOfALedgerShardOnAReplacedHost`.

**Cost.** None.
