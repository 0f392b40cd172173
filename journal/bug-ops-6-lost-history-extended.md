# ops/6: the old data directories started again after a restore

Found by a model-run tester of the operator's tools. After an accepted restore, the 7 directories that had been moved
away were put back. They started, and certified a second winner.

**Cause.** Only `restore` read the `.restart-epoch` file beside a data directory.

**Fix.** A replica whose log permits voting refuses to start if neither its directory nor its log has reached that
file's epoch.

**Test.** `BackupsTest.refusesADirectoryFromBeforeTheLastRestart`, and `ReplacedBlockIT` for the replica's process.

**Cost.** A replica that was rebuilt after a restore reads its log once more at each start. Five old directories on
hosts without the file can still continue the lost history, as five faulty members can.

**Still open.** `BackupsTest.refusesADirectoryFromBeforeARestartOnAnotherHost` shows that start, and
`RestoreEvidenceTest.detectsASecondOutcomeThatExtendsTheLostHistory` the missing alarm. Both are expected to fail.
