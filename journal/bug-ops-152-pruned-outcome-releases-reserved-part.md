# ops/152: a restore lost reserved parts whose home had pruned the outcome

Found by a model-run tester of the operator's tools, in 1 of 6 runs. A participant's backup held the reservations of commits whose date then left the retention. After the restore, 16 parts were neither applied nor named.

**Cause.** The home had pruned the outcomes on a watermark of the lost blocks. The acceptance left each winning reservation to the replicas, and the home answered them with an `OUT_OF_RETENTION` release.

**Fix.** A suspended group refuses such a release (rules version 3). The import settles each reservation with an expired date from the verdict in its home's blocks.

**Test.** `ImportLimitsTest.appliesAReservedPartWhoseHomeHasPrunedTheOutcome`.

**Cost.** One more inspection of the restored group. If the home is ignored as unreachable, only a repetition of the acceptance names the part.
