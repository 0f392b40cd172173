# A repeated skip covers the commands after a restore

Found by a model-run tester, on real processes, while it made the script of [an earlier bug](bug-known-3-skip-survives-restore.md) demand that the new commands run.

- **How it showed:** a shard's `--commands skip` was unfinished when its group was restored to sequence 10. After the acceptance, 10 commands committed. The shard stopped with `COMMANDS_UNCERTAIN`, and named `--through-sequence 1`.
  That recovery was refused, because of the unfinished skip through sequence 96. Without the option, as the refusal advises, the shard skipped all 10. The script had only checked that none was skipped, which a stopped shard satisfies.
- **Cause:** `LedgerDirectory.checkUnfinishedSkip` compares the new end with the lower of the old end and the head. The old end is a sequence of the lost history, so only the head passes.
- **Fix:** once a restore has interrupted a skip, its end in the running history is at most the kept sequence, since the imported commands are skipped by their timestamps. A new skip is raised to that end instead of being refused,
  so the shard's own advice works. On real processes it then ran all 10 new commands, and skipped the 5 kept ones.
- **Tests:** `LedgerDirectoryTest.endsASkipBeforeTheNewCommandsOfARestoredGroup`. A wrong limit would run commands twice, so `SkipSequencesTest.runsOnlyThatCommandIfEachInterruptedSkipIsShortened` uses the lowest one in random sequences of restores and recoveries; 4,000 seeds passed.
