# An imported state's history read as lost once its zone had moved

- **Found by** a model-run tester, on real processes.
- **How it showed:** after `accept-restore --backup`, a resource's history was `is_pruned`. After a zone move it was `EFFECTS_LOST`, for good.
- **Cause:** the import stored its versions as a gap, which otherwise means that another group has given them. A query told the two apart by whether the zone had ever moved.
- **Fix:** the resource's row records the imported version. A flag on the gap would not do, since a zone's return replaces the last gap.
- **Cost:** versions that an earlier owner still retains read as pruned too, if they precede the import.
- **Test:** `PrunedBackupTest.reportsTheImportedVersionsAsPrunedAfterZoneMoves`.
