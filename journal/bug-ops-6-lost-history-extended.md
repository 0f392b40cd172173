# ops/6: the old data directories started again after a restore

Found by a model-run tester of the operator's tools. After an accepted restore, the 7 directories that had been moved
away were put back. They started, and certified a second winner.

**Cause.** Only `restore` read the `.restart-epoch` file beside a data directory.

**First fix.** A replica refuses to start on a directory from before that file's epoch. Hosts on which `restore` had not run
had no such file.

**Fix.** The acceptance is now a membership change. A starting replica fetches those, every connection delivers them before
any other frame, and each host saves them. A replica whose log permits voting stops when it learns of a restore above its
epoch. A client that has the change takes no reply that was signed before the restart epoch, a consumer delivers nothing until
it has a head from after it, and `audit` exits with 1 if the replicas have none.

**Tests.** `ReplacedBlockIT` starts an old directory with the old cluster file.
`LyingReplicaTest.ignoresAReplyFromTheHistoryBeforeAnAcceptedRestore`,
`EffectConsumerTest.deliversNoBlockOfTheHistoryBeforeAnAcceptedRestore` and
`AuditIT.distrustsReplicasThatContinueTheHistoryBeforeAnAcceptedRestore` cover replicas that ignore the change.

**Cost.** An old directory needs wiping even if all its blocks were kept. Earlier releases refuse a cluster file with the new kind of change.

**What no fix can do.** Five old hosts and a client that reach no informed process have the same files and messages as after
a power failure without any restore. There they must resume, even while every other group is down.
`BackupsTest.refusesADirectoryFromBeforeARestartOnAnotherHost` shows such a start, and is expected to fail.
