# Each stop of the busy SQLite example left a command that never ran

Found by a model-run tester of the APIs, in the fix of [the old backup](bug-connectors-7-sqlite-old-backup.md). Each of 6 SIGTERMs
left one command `UNKNOWN`.

**Cause.** A command is marked before the wait for its certified position, and nothing undid the mark at a shutdown.

**Fix.** A shutdown or a failure interrupts that wait, and returns the command to `PENDING`.

**Test.** `check_sigterm` in tools/check_sqlite_consumer.py.

**Cost.** SIGKILL still leaves one command of each busy group `UNKNOWN`. Once the position is certified, that cannot be told from a
backup that was taken just before the command ran. Before then it could, by asking the group, which the example does not do.
