# `cluster start` reported a gateway or shard whose port another program had

Found by a model-run tester of the operator's procedures. It exited with 0 and printed the other program's URL, while the member
exited.

**Cause.** Ready meant a locked pid file and a port that accepts a connection, whoever listens.

**Fix.** The member locks a third byte of its pid file after it has bound its ports, and `cluster start` waits for that lock.

**Test.** `ClusterCommandIT.reportsAPortThatIsInUse`.

**Cost.** None.

**A regression of the fix.** `train` runs the ledger in its own JVM, and the first version reported a process's own member as not
listening. So `train`, and with it `bin/package` and `deploy/install-host`, timed out. `bin/verify release` showed it, and a process now
remembers its own members.
