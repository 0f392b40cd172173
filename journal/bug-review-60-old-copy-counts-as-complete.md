# `accept-restore` took a shard on an old copy for a complete holder

Found by a model-run fixer of the ledger, by reading, and reproduced in a unit test. The group resumed without the commits that only
the shard's newer directory had, and the command reported no incomplete holder. Such a decision could get a second winner.

**Cause.** Only the group's acknowledgements expose an old copy, and a restore discards them. A shard that started after the
failure reported `RESTORE_PENDING`, exactly like one that had kept running.

**Fix.** The status says whether the process has passed the position check. If it has not, the shard is an incomplete holder,
unless `external recover --commands execute` has declared its data current during this suspension. Its record is still imported.

**Test.** `RestoreAcceptanceTest.staysSuspendedIfAShardMayRunOnAnOldCopyOfItsData`, and `RestoreIT` with a restarted shard.
`RestoreIT`, `ReleasedDataIT` and the restore scenario of `tools/promise-check` restart an intact shard, and now make that declaration.

**Cost.** An intact shard that has restarted since the failure needs one `external recover`. Before, it needed that only if it
lacked a command. Reproduction scripts that restart the shard need the same step. A wrong declaration is not detected.

The status page's restore test restarts the shard, so it makes that declaration too. The original scripts of restore/1, 2, 3, 5, 8, 10
and 11 now stop at the refusal; copies that follow its advice pass.

Those declarations removed three paths from the tests, as a model-run reader found. They are back as further cases, and needed no change of the product:
an intact restarted shard without a declaration (`RestoreIT.resumeAnIntactShardWithoutADeclaration`), a shard on an untouched journal of 0.1.0
(`ReleasedDataIT`), and a shard that starts before the restored replicas (`restore_scenario.py`).

## A recovery over an unfinished one

A model-run reviewer suspected two remainders, and a model-run tester of the APIs showed the second on real processes (api/23): after a
move all 21 commands ran again, and after a restore a decision got a second winner. That script was adapted to follow the refusal's advice, and passes.

1. An earlier release did not record whether a recovery had lost entries, so `--commands execute` on its unfinished recovery made the
   shard a complete holder. Such a recovery, which has a head but no epoch, now counts as one with lost entries.
2. Only the last recovery counted. The `--commands execute` that a move or a restore prescribes for a current directory thus revoked an
   unfinished `--commands skip`, and commands ran twice. It is now refused, and changes nothing. A skip that covers a restore
   also outlasts its own last block, until the group's resumption, so it outranks every later choice for that restore, and passes to
   the next restore, since a reservation of the first backup can still be unsettled then.

**Test.** `LedgerDirectoryTest.marksARecoveryThatSupersedesAnUnfinishedOneOfAnEarlierRelease` and `refusesToExecuteTheCommandsOfAnUnfinishedSkip`;
`RestoredCommandsTest.keepsTheSkipOfARestoreAfterARecoveryThatExecutesCommands`, `keepsTheSkipOfARestoreThatASecondRestoreInterrupts` and
`skipsAReservationOfAnEarlierRestoreAfterASecondOneThatExecutesCommands`.

**Cost.** To revoke a skip, the operator puts back the directory that it renamed. A move during a skip needs a second skip, which also
covers the commands that committed between the two.
