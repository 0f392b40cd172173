# `external recover` dropped a confirmed outage after a restore

Found by a model-run tester, on real processes.

- **How it showed:** a restore lowered a group's sequence from 307 to about 35, and a `set-down` succeeded. The sole shard was then recovered from a copy that preceded the restore. It listed no outage, and executed the resource's next command.
- **Cause:** the recovery adopted the group's list only if the journal's sequence was below the list's, although they were from different histories.
- **Fix:** a journal whose epoch precedes the list's restart epoch adopts it too.
- **Test:** `LedgerDirectoryTest.adoptsTheOutagesOfARestoredGroupOnlyIfTheJournalPrecedesThem`.
