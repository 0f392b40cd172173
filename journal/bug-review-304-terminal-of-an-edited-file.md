# review/304: `terminal add` signed a change that every replica refuses

A model-run tester of the operator's tools found it by reading the fix of ops/60. The operator's file alone had other zones for an existing terminal, and `terminal add` repeated them.
The command signed the change, and timed out with `generation=1 is signed, but the groups [0] have not applied it`. Every later change of that directory extends the refused one.

**Cause.** The command checked the change only against its own file, and each replica checks it against its own. A file from which the terminal was deleted has the same effect.

**Fix.** A status request of the operator can ask for the replica's terminals. `terminal add` signs nothing if 3 replicas of a group have that name with other groups or zones, so 2 faulty ones cannot block it.

**Test.** `MembershipIT.signsATerminalOfTheFileOnlyWithTheZonesOfTheReplicas`, on separate processes, failed with that timeout.

**Cost.** One more round of statuses for each `terminal add`, and one optional field in `StatusRequest` and in `ReplicaStatus`. A replica of an earlier release reports no terminal.
Other unsigned edits of the operator's file are not compared, such as a terminal that only it has and that `member edit` then grants.

**Open.** On separate processes, such a grant was signed, the replicas closed the operator's connections, and the next change from that directory failed. One from an unedited copy succeeded.
`MembershipIT.signsNoGrantOfATerminalThatOnlyTheOperatorsFileHas` is expected to fail. No fix was tried.
