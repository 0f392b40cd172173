# After the remedy of `zone move`, every command of a group ran twice

Found by a model-run tester, on real processes.

- **How it showed:** each of two groups had its own unfiltered executor. `zone move` demanded `member edit`, the source's executor started in the target too, and both ran each command there.
- **Cause:** the group kept one state for each index that an executor named, and any number of them could claim a command.
- **Fix:** from protocol version 5 an update declares whether its executor has a filter. All unfiltered ones use one state, and the two kinds refuse each other. See [the design](command-runner.md).
- **Filters:** the group cannot see whether two overlap, so a filtered executor names each command that it claims, and skips one that another has claimed or reported. Such a resource's commands can still run out of order.
- **Tests:** `CommandClaimScenarioTest.runsACommandOnceAlthoughEachExecutorNamesItself`, `runsACommandOnceAlthoughTwoFiltersSelectIt` and `holdsOverlappingExecutorInOneGroup`, `SharedConsumerTest.mergesRowsWithoutRepeatingCommands`.
