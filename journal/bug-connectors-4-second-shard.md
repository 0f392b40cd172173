# A second shard of a group ran every command too

Found by a model-run tester of the connectors. After `member add` of a shard for a consumed group, both ran each command, and the
new one ran a command that planners were told was `REFUSED`.

**Cause.** Nothing refused two shards for one group, and requests reached only the first.

**Fix.** `member add` and `member edit` refuse it. In an existing or edited file, only the group's first shard starts.
docs/external-service.md describes how to move a group.

**Test.** `MembershipIT.changesMembersWithoutAFailedDecision` and `GroupAssignmentsTest.startsNoSecondShardOfAGroup`.

**Cost.** A group has no shard during a move, so its commands wait.
