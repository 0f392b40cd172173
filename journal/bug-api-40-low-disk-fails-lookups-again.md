# On a low disk, lookups ended with most of the reserve free

Found by a model-run tester of the API, as a regression of the coordinators' share of the reserve. After 22,235 lookups, with 119 of
128 MiB free, lookups failed and the retry of a committed decision was `UNKNOWN`.

**Cause.** The shares began at `min_free_disk_bytes`, and counted an estimate: 16 MiB for 4 MiB of disk.

**Fix.** The measured free space decides. Nothing is counted or refused until it is below a quarter of the setting and below 256 MiB.
Only then do the shares begin, so a flooding coordinator still cannot end the replicas or the other coordinators' lookups.

**Test.** `DiskReserveScenarioTest.answersEveryRetryWhileAQuarterOfTheReserveIsFree`. `keepsTheReserveFromACoordinatorThatRetriesRefusedCommits`
keeps its assertions, and now runs just below that threshold.

**Cost.** A certified lookup stores a result, so a disk that nobody frees still ends lookups. 34,353 lookups took 15 MiB, so that is after about
1.7 million with the default setting (extrapolated). Without a limit, the replicas would exit soon after. A nearly full replica measures its
free space once for each block.
