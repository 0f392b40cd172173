# review/304: `terminal add` signed a change that every replica refuses

A model-run tester of the operator's tools found it by reading the fix of ops/60. The operator's file alone had other zones for an existing terminal, and `terminal add` repeated them.
The command signed the change, and timed out with `generation=1 is signed, but the groups [0] have not applied it`. Every later change of that directory extends the refused one.

**Cause.** The command checked the change only against its own file, and each replica checks it against its own. A file from which the terminal was deleted has the same effect.

**Fix.** A status request of the operator can ask for the replica's terminals. `terminal add` signs nothing if 3 replicas of a group have that name with other groups or zones, so 2 faulty ones cannot block it.

**Test.** `MembershipIT.signsATerminalOfTheFileOnlyWithTheZonesOfTheReplicas`, on separate processes, failed with that timeout.

**Cost.** One optional field in `StatusRequest` and in `ReplicaStatus`.

**The same bug in grants.** That first fix covered only `terminal add`. `member edit` signed a grant of a terminal that only the operator's file had, and the replicas closed the operator's connections.
Now the statuses that take the membership lock carry the terminals, and `ReplicaTerminals` checks every change before it is signed, so `member add` and `member rotate` are covered too.
`MembershipIT.signsNoGrantOfATerminalThatOnlyTheOperatorsFileHas`, on separate processes, failed before.
