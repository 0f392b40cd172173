# Two directories signed the same generation

Found by a model-run tester of membership. Of two simultaneous commands in `D` and its backup, one change was dropped but exited
with 0, and its directory became unusable. A replica that had learned the dropped change stopped at every start (members/4b).

**Cause.** Only a file in the directory excluded other commands, and the wait compared generations, not changes.

**Fix.** A signing command first holds a lock, which ends with its connection, on 5 replicas of every group that answers. Two such
sets share an honest replica, so the second command waits, and then signs the next generation. A status has the digest of the
applied change, and the wait compares it. A command that learns a rival change before it sends its own restores its file.

**Test.** `MembershipIT.changesMembersWithoutAFailedDecision`, in `refuseChangesOfTwoDirectories`.
`ClusterFileScenarioTest.rejoinsWithAChangeOfAnotherDirectoryThatOnlyItHasLearned` shows what remains, and is expected to fail.

**Cost.** Two status fields and one request field. A command asks every group before it signs. The lock cannot help if a command
dies with a change that only some replicas have, or if two commands reach disjoint groups; docs/membership.md gives the repair.

**Disjoint groups.** No fix keeps changes available while a group is down. A copy that reaches only one group sees the same as a single directory whose other
groups are down, where it must sign. Each group then certifies results under its own change, which neither can undo.

**A failed attempt.** In a prototype, a replica dropped its learned changes when a certified block of its group had another one. The expected-to-fail test
passed. But if the dropped change replaced a key, the replica had already entered its start epoch, which it may never leave. It stayed `ACTIVE` in epoch 1,000,000
beside peers in epoch 0, and the group committed nothing once 2 others were stopped. That is worse than stopping with an error, so the prototype was discarded.
The manual repair had the same gap, and now includes an empty data directory for that case.
