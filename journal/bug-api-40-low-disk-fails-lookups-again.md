# On a low disk, lookups ended with most of the reserve free

Found by a model-run tester of the API, as a regression of the coordinators' share of the reserve. After 22,235 lookups, with 119 of
128 MiB free, lookups failed and the retry of a committed decision was `UNKNOWN`.

**Cause.** The shares began at `min_free_disk_bytes`, and counted an estimate: 16 MiB for 4 MiB of disk.

**First fix.** The measured free space decides. Nothing is counted or refused until it is below a quarter of the setting and below 256 MiB.
Only then do the shares begin, so a flooding coordinator still cannot end the replicas or the other coordinators' lookups. That only delayed
the failure: 34,353 lookups took 15 MiB, so a disk that nobody frees ended lookups after about 1.7 million (extrapolated).

**Fix.** Past its share, a coordinator's calls need no block. A refused lookup asks the replicas for the certificate of the block that recorded the outcome,
and takes the outcome that 3 of them prove. Launch replies say that the share is exhausted, so a commit signs no attempt that would need a release. It reads the
outcome instead, and returns it or `DISK_FULL`. Reclaiming the blocks of lookups was rejected on paper: consumers recompute every root, and each receipt links the chain.

On real processes, 1 of 85 lookups then failed with `DISK_FULL`. A read without a prompt match of 5 answers goes through the log, which every nearly full
disk refuses. The client now asks the replicas again after that refusal.

**Test.** `DiskReserveScenarioTest.answersEveryRetryWhileAQuarterOfTheReserveIsFree`. `keepsTheReserveFromACoordinatorThatRetriesRefusedCommits`
keeps its assertions, and now runs just below that threshold. `answersLookupsAndRetriesPastTheShareWithoutABlock` and the 5 tests after it cover the fix.

**Cost.** Three frame fields. A nearly full replica measures its free space once for each block and, past a share, for each launch reply. It reads up to 256 blocks or 4 MiB for a certificate.

**What stays open.** Past the share, a lookup still fails if no stored block proves the outcome: it is pruned, precedes a restore, has expired keys, or is beyond that search.
Only a new block could certify it. `answersALookupPastTheShareWithoutAStoredCertificate` is expected to fail.
