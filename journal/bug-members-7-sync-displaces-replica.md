# `member sync` disconnected the replica whose key it used

Found by a model-run tester of membership. On the host of a leader, the command caused a leader change in 6 of 6 runs.

**Cause.** A replica has one session with each group peer, and took the command's for that peer's new one.

**Fix.** With a replica's key, the command opens auxiliary sessions, which a greeting with `FNCA` marks. They carry only changes
and status requests, and replace no connection.

**Test.** `ChangeExchangeTest.toolWithTheKeyOfAReplicaDisplacesNoConnection`.

**Cost.** A second kind of greeting in wire version 3.
