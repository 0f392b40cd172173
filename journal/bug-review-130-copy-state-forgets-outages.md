# `external copy-state` forgot the outages

Found by a model-run reviewer, by reading, and reproduced in a unit test. A shard with intact data whose next blocks were pruned
started from a copy without its outages, so it ran commands for a resource that was down. Nothing told the operator.

**Cause.** The groups do not hold outages, and the copy replaced the whole directory.

**Fix.** The command keeps the outages of the journal's intact prefix, unless another shard has had the group since. It prints
`outage_count`, and asks the operator to check them, as `external recover` does.

**Test.** `LedgerDirectoryTest.keepsTheOutagesAcrossACopyOfTheState`.

**Cost.** It replays the old journal, and fails if that cannot be read or is another group's. An outdated directory supplies
outdated outages.
