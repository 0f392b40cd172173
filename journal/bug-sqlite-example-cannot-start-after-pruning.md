# The SQLite example could not start in a pruned group

Found by a model-run tester. After a lost database, the documented `init share-commands` succeeded, and each `run` ended with `POSITION_PRUNED`.

**Cause.** `init` started at the first block. Only an added group had a fallback to the head.

**Fix.** Both use the same function. `init execute-commands` fails in a pruned group, since it could not run every command.

**Test.** `check_pruned_group` in `tools/check_sqlite_consumer.py`.
