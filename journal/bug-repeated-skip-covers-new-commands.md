# A repeated skip covers the commands after a restore

**Open.** Found by a model-run tester, on real processes, while it made the script of [an earlier bug](bug-known-3-skip-survives-restore.md) demand that the new commands run.

- **How it showed:** a shard's `--commands skip` was unfinished when its group was restored to sequence 10. After the acceptance, 10 commands committed. The shard stopped with `COMMANDS_UNCERTAIN`, and named `--through-sequence 1`.
  That recovery was refused, because of the unfinished skip through sequence 96. Without the option, as the refusal advises, the shard skipped all 10. The script had only checked that none was skipped, which a stopped shard satisfies.
- **Cause:** `LedgerDirectory.checkUnfinishedSkip` compares the new end with the lower of the old end and the head. The old end is a sequence of the lost history, so only the head passes.
- **Not fixed:** the old end could be limited to the restore's kept sequence, since a skip covers the imported commands by their timestamps. The shard's message would then have to name at least that sequence.
  A wrong limit runs commands twice, and `SkipSequencesTest` has no restore that drops delivered blocks, so this was not attempted.
- **Test:** `LedgerDirectoryTest.endsASkipBeforeTheNewCommandsOfARestoredGroup` is expected to fail.
