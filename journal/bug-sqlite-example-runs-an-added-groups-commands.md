# The SQLite example ran the old commands of an added group

**Found by** a model-run tester, on real processes. `zone move` asked for `member edit`, and the running example then executed every earlier command of the added group, despite `init skip-commands`.

**Cause.** It started each unknown group at block 1 with nothing skipped, which fits only an empty group. In a pruned group it would have exited at each start.

**Fix.** It skips the commands through the head that it first reads, and starts at that head if block 1 is pruned. A move waits for the target's consumers, so the moved zone's commands follow that head.

**Cost.** Commands of a new group that commit while the program is stopped become `UNKNOWN`.

**Test.** The end of `check_zone_moves` in `tools/check_sqlite_consumer.py`.
