# The simulator's monitor ignored batches after the switch

**How it showed.** Seed 76 reported that a group had accepted an attempt that no coordinator sent.

**Cause.** `RequestMonitor` parsed batches under the cluster's first protocol version. After the switch, it discarded each batch
with a field of version 4 as malformed. The replicas were right.

**Fix.** The monitor parses under the latest version.

**Test.** The simulation seeds that switch versions, such as 76.
