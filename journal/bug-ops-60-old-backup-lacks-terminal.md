# ops/60: a group stayed suspended after a restore from before a hand-added terminal

Found by a model-run tester of the operator's tools. Release 0.1.0 added a terminal by an edit of the cluster file, after a backup. Once that backup was restored,
`accept-restore` failed with `unknown terminal` on every run, and `terminal add` said that the terminal exists.

**Cause.** Such an edit is in the replicated state but not in the membership log, so nothing brought it to an older state.

**Fix.** A signed addition may name a terminal of the file, if its groups and zones are the same and no change has added it. `accept-restore` first asks the group
for the file's unsigned terminals, and names the `terminal add` for each that it lacks. It does not sign them itself, because the edit may never have been applied.

**Test.** `ReleasedBackupTest.namesTheTerminalsThatTheBackupLacksBeforeItSigns` and `signsATerminalOfTheFileOnceAndOnlyWithTheSameZones`.

**Cost.** One more inspection for each acceptance in a cluster with several terminals. `terminal add` accepts an unchanged terminal of the first cluster file once.
Grants and consumers that 0.1.0 added after the backup are not compared; `member edit` signs them again.

A later model-run tester noted that the check was skipped if only one terminal was unsigned, even beside a signed one. It is now skipped only in a cluster with one terminal.
No test failed without that change. `ReleasedBackupTest.namesTheOnlyUnsignedTerminalIfTheBackupLacksIt` now does.
