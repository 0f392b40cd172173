# The SQLite example waited silently for a removed group

Found by a model-run tester. A zone moved with a backlog of commands, and the operator took the emptied source from the consumer. After a restart, no command of the target ran.

**Cause.** Only a current group's thread takes that group's commands, and the target's oldest command waited for them.

**Fix.** `run` exits with the cause and the remedy. It does not run them through another group, because only the source's acknowledgements show that a database is a backup from before they ran.

**Test.** `check_removed_group` in `tools/check_sqlite_consumer.py`.
