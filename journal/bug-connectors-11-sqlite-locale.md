# The SQLite example altered commands without a UTF-8 locale

Found by a model-run tester of connectors. `kran-å` and `kran-ä` both became `kran-?`.

**Cause.** `System.out` uses the locale's encoding.

**Fix.** The example writes commands as UTF-8.

**Test.** `check_non_ascii_command` in `tools/check_sqlite_consumer.py`, which runs the example with ASCII as its default
encoding.

**Cost.** None.
