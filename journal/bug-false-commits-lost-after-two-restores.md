# An executor ended with `COMMITS_LOST` although no restore had lost a commit

Found by a model-run tester, on real processes. The same tester proposed the fix.

- **How it showed:** a command ran after a backup. A first restore lost nothing, another commit followed, and a second restore used the backup, with a complete record. Every effect survived, but the executor ended.
- **Cause:** the acceptance recorded the head of the original history before the next history's commits only if a recorded block had `reinstated_heads`, and the first restore had reinstated nothing.
  A consumer of the original history then met a result without an origin in its history, and took that for a divergence.
- **Fix:** the acceptance also records the heads where the record's restart epoch changes.
- **Test:** `SecondRestoreTest.recordsTheHeadOfAHistoryThatARestoreWithoutALossHasEnded`.
