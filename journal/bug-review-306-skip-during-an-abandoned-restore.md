# review/306: a skip from an abandoned restore covered new commands

A model-run tester of the operator's tools found it by reading. `external recover --commands skip` during a suspension ends at the suspended group's head, which can be above the original history's.

**With a second restore,** the documented way to give up, it is no bug. The skip covers no block of a later restart epoch by its sequence, and ends at the second resumption.
`RestoredCommandsTest.runsANewCommandAfterASkipDuringARestoreThatASecondOneReplaces` and `SkipSequencesTest` show that.

**If the original directories run again** without `REPLICA.restart-epoch`, their new blocks up to that sequence are skipped. Those commands never run. Their state is `UNKNOWN`, and the record lists them as `skipped_command`.

**Fix.** The recovery records the restore in the journal. A shard that then finds an earlier history stops with `COMMANDS_UNCERTAIN`, and a second recovery, which may end below the first, makes the choice for that history.

**Test.** `RestoredCommandsTest.runsANewCommandOfTheOriginalHistoryAfterASkipDuringASuspension`, `LedgerDirectoryTest`, and `MissedRestoreIT` on separate processes.

**Why it asks.** The recovery cannot read the head of the stopped originals, and no receipt shows whether a block preceded it. Ending the skip at the cut could repeat commands that
the lost journal had run. Ending it at the recovery's time would trust the clocks of two hosts for the same promise. Both were rejected on paper.
