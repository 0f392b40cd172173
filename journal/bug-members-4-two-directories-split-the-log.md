# Two directories signed the same generation

Found by a model-run tester of membership. Of two simultaneous commands in `D` and its backup, one change was dropped but exited
with 0, and its directory became unusable. A replica that had learned the dropped change stopped at every start.

**Cause.** Only a file in the directory excluded other commands, and the wait compared generations, not changes.

**Fix.** A signing command first holds a lock, which ends with its connection, on 5 replicas of every group that answers. Two such
sets share an honest replica, so the second command waits, and then signs the next generation. A status has the digest of the
applied change, and the wait compares it. A command that learns a rival change before it sends its own restores its file.

**Test.** `MembershipIT.changesMembersWithoutAFailedDecision`, in `refuseChangesOfTwoDirectories`.
`ClusterFileScenarioTest.rejoinsWithAChangeOfAnotherDirectoryThatOnlyItHasLearned` shows what remains, and is expected to fail.

**Cost.** Two status fields and one request field. A command asks every group before it signs. The lock cannot help if a command
dies with a change that only some replicas have, or if two commands reach disjoint groups; docs/membership.md gives the repair.
