# A group that was down never got a change

Found by a model-run tester of membership. A group that shared no terminal or host with another served a revoked coordinator after
its restart, and refused the new one that carried the changes.

**Cause.** Changes travelled only over connections that had another purpose, and `Acceptor` refused an unknown name before the
greeting.

**Fix.** `ChangePoller` asks 7 random replicas at a start, and then a replica of another group about every 10 s. An unknown name
is refused only after its changes are read. A peer that was off when its key was retired gets the changes up to that one, and
exits.

**Test.** `ChangeExchangeTest.serverLearnsOfANewMemberFromThatMember`, `replicaLearnsAChangeFromAGroupThatSharesNoTerminal` and
`memberThatWasOffLearnsOfItsRetirementAndOfNoLaterChange`.

**Cost.** 7 more TLS handshakes at a start, a wait of up to 10 s if fewer than 3 replicas answer, and one handshake for each
replica every 10 s.
