# `accept-restore` asked no shard while a group was between two

Suspected by a model-run reviewer, and confirmed on real processes in `RestoreIT`. After the first step of a group's move, the command
resumed the group and exited with 0, without the commits that only the old shard had. Each could get a second winner.

**Cause.** A group without a shard in the current configuration counted as one whose record is empty.

**Fix.** Its record is now unreachable, unless the cluster has no shard and its membership log shows no consumer that may have been one.
The same applies to the record of another suspended group, and to `audit`'s list of the loss.

**Test.** `RestoreIT.importFromTheExternalService`, which then returns the group to the shard and imports its record, and `GroupAssignmentsTest`.

**Cost.** The log omits the members of the first cluster file. So a group that never had a shard needs `--ignore-unreachable` if another group
has or had one, or if an application of the first file was revoked. A shard that is removed by an unsigned edit of every entry, or edited to have no port, is not detected.
`GroupAssignmentsTest.remembersShardsThatAnUnsignedEditHasRemoved` is expected to fail.
