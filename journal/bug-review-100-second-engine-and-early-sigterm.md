# A rollback held two engines, and SIGTERM during a start exited with 143

Both were found by models that read the code; the exit code was also seen in a run.

**Cause.** A rollback or a snapshot built its new engine while the old one was still referenced, by the chain and by the barriers of waiting reads. The heap's budget has room for one,
although no run was seen to exhaust it. And a replica registered its shutdown hook only at the end of its start, which can wait 10 s for its peers.

**Fix.** The barriers and the old engine are dropped first. The hook is registered before the start, where it exits with 0 at once, and is removed if the start fails.
A signal before the replica's own code runs still gives the JVM's 143, which the systemd unit accepts.

**Test.** `OwnedStateMachineTest.releasesAStateMachineBeforeItCreatesTheNext` and `ReplicaExitCodeIT`.

**Cost.** None.
