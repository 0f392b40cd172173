# `accept-restore` asked no shard while a group was between two

Suspected by a model-run reviewer, and confirmed on real processes in `RestoreIT`. After the first step of a group's move, the command
resumed the group and exited with 0, without the commits that only the old shard had. Each could get a second winner.

**Cause.** A group without a shard in the current configuration counted as one whose record is empty.

**Fix.** Its record is now unreachable, unless the cluster has no shard and its membership log shows no consumer that may have been one.
The same applies to the record of another suspended group, and to `audit`'s list of the loss.

A shard that an unsigned edit had removed from the cluster file left no trace in the log. The group's replicated state ignores such an edit,
so an inspection now lists its consumers, and each that the file lacks without a signed change is unreachable. A backup without blocks has
no configuration; for it the command takes the consumers' keys in `D/keys`.

**Test.** `RestoreIT.importFromTheExternalService`, which then returns the group to the shard and imports its record, `GroupAssignmentsTest` and `WithdrawnShardTest`.

**Cost.** The log omits the members of the first cluster file. So a group that never had a shard needs `--ignore-unreachable` if another group
has or had one, or if an application of the first file was revoked. The same holds after an application is removed by hand. `RestoreAnswer` has one more field under rules version 3.

**A cluster file without any shard.** A shard whose port is removed by hand looks like an application. After a backup without blocks, one whose entry and key are both
deleted leaves no trace. The command now refuses in both doubts, and `WithdrawnShardTest` checks them. So a cluster that never had a shard needs one `member edit` for each application of its
first file, and `--ignore-unreachable` after a backup without blocks. The replicated state has no ports, so a backup cannot tell a shard from an application.
