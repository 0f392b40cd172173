# A recovered standby refused a command that had been executed

**Found by** a model-run tester, on real processes. A command ran, and its crane was set down, while a standby ran `external recover` or `external copy-state`.
After a takeover, that command read `REFUSED`.

**Cause.** Both commands adopt the group's latest list of outages, but skipped only through the last claim or the copy's position. The standby judged the commands in between by a list that follows them.

**Fix.** With several shards, the skip extends through the list's block (`LedgerDirectory.extendSkip`). A sole shard runs those commands, since no other has judged them.

The same gap opened if the former sole shard had not yet marked its list as shared: a standby ignores such lists in the stream. The recovery now stores that mark itself.
It skips only through the earlier list's block. A skip through the mark's block would have dropped every command since the death of the old shard.

Following the stream instead of adopting the list would skip nothing. It fails for a copy, and for the first shared list, which have no earlier list to start from.

**Test.** `ReplacedStandbyTest.judgesNoCommandByALaterOutage` and `runsUnclaimedCommandsOfSoleShard`. They have no race: the test gives the recovery its blocks.
