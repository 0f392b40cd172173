# A group that was restored from a suspension's backup served none of its kept blocks

- **Found by** the simulator, in restore seed 18244 of that build.
- **How it showed:** `audit` waited for a page for good. The stream left each replica, since it had "sent blocks that a restore has discarded".
- **Cause:** such a backup keeps blocks above the restore point, and by their numbers they are lost. A stored page ends at its last stored proof, which was one of them, and an idle group stores no later one.
- **Fix:** a replica omits the proof of such a block, so the reader continues to a proof of the new history.
- **Limit:** the reader holds those blocks in memory until then. A backup from a very long import was not tested.
- **Test:** `UnfinishedImportScenarioTest`.
