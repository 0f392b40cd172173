# A shard that had stopped with `COMMANDS_UNCERTAIN` reported that command as `PENDING`

Found by a model-run tester of the API, with a restore, an old copy of the shard and a reservation without a timestamp window. The command had run.

**Cause.** The block of such a reservation raises the bound of the commands that may have run. The shard refused that block, so its journal kept
the old bound, and a command above it counted as new.

**Fix.** A stopped shard answers `UNKNOWN` for every undelivered command. Saving the raised bound would not do: a later block, which the
stopped shard never reads, can raise it again. The same holds after `GROUP_REASSIGNED`, when another shard may run the command.

**Test.** `ExternalServiceIT.reportsAnUncertainCommandAboveTheResumeTimestampAsUnknown`, with a real shard and scripted replicas.
The tester's case was not rerun on real replicas.

**Cost.** Until the recovery, a new command is `UNKNOWN` too, and can then still run. Before that block arrives, the answer is `PENDING`, as
[the earlier entry](bug-review-125-reservation-above-resume-timestamp.md) says.
