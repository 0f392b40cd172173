# A purged zone's history read as lost after a state import

- **Found by** a model-run tester, on real processes.
- **How it showed:** a zone moved and was purged, and its source imported a backup's state. The zone's history changed from `is_pruned` to `EFFECTS_LOST`.
- **Cause:** the export omitted purged resources, so they had no [imported version](bug-imported-history-lost-after-a-move.md).
- **Fix:** it exports their name and version, which is all that a purge keeps.
- **Limit, by reading:** it still omits a resource that was moving back at the exported block or later, since that version may be another group's.
- **Test:** `PrunedBackupTest.reportsTheVersionsOfAPurgedZoneAsPruned`.
