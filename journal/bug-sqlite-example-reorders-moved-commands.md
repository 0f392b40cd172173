# The SQLite example ran a moved crane's commands out of order

**Found by** a model-run tester, on real processes. A consumer that was added after a move read both groups from their first blocks, and ran the target's command first.

**Cause.** It relied on the move's wait for acknowledgements, which covers only the consumers that exist then.

**Fix.** At an `ACTIVATED` event it saves the earlier blocks, ends its subscription, and resumes once the source's saved position has reached the seal. The handler cannot block, since all groups share its thread.
Ordering the commands by version would not suffice: the earlier ones may not be in the database yet.

**Test.** `check_zone_moves` in `tools/check_sqlite_consumer.py` moves a crane back and forth, so that no order of whole streams is right.
