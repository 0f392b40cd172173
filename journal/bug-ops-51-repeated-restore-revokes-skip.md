# A repeated restore revoked a skip of commands

Found by a model-run tester of the operator's tools. The operator restored a group, chose `--commands skip` during the suspension, and
restored again from a later backup. The shard stopped with `COMMANDS_UNCERTAIN`, `--commands execute` was accepted, and 5 commands ran twice.

**Cause.** A skip passed to the next restore only through the journal's note of the first restore, which a shard writes once it has verified
its position. Without that note, the skip ended at its own sequence, which the later backup had kept.

**Fix.** An unfinished skip covers the next restore that the shard notes, wherever its cut is. A skip finishes only by a delivery, and the note
precedes a process's first delivery, so there is no interval in which neither holds the choice.

The search for the same mistake found one more, by reading: a second `--commands skip` with a lower `--through-sequence` replaced an unfinished
skip, and the commands between the two sequences ran. It is now refused, like `--commands execute`.

**Test.** `SkipSequencesTest` applies 400 seeded sequences of restores, acceptances, recoveries, restarts and deliveries to a journal, and
requires that no old command runs and that a new one does. 11 of them failed before the fix, and a run of 4,000 passed after it. Its restores keep
the delivered blocks; `RestoredCommandsTest` has a rewind. `LedgerDirectoryTest.refusesToShortenAnUnfinishedSkip` has the second case.

**Cost.** If a restore finds a skip unfinished, the shard also skips the commands that committed between the skip and the group's resumption.
That already held for a cut below the skip's end. Above it, the operator had a choice. `--rebuild` and putting back the renamed directory still revoke a skip.
