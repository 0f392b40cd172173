# A rebuilt replica waited for a block that only its own log had

**Found** by a model-run tester of storage.

**Symptom.** With 2 replicas down, a power loss left the last certified block in one log, whose replica had lost its database. It installed a snapshot, and then stayed at "it lacks the certified block", so the group had no quorum.

**Cause.** The log was replayed once, when the empty state had no ancestor of that block. The replica's lock requires the block, and no peer had it. A later truncation could also discard it.

**Fix.** `ConsensusNode` keeps the replay while the log has a certificate above the chain, and tries to load the blocks at each tick. The log is not truncated until then.

**Test.** `RecoveryTests.loadsItsOwnCertifiedBlockAfterRebuildingItsState`.

**Cost.** The index of the replayed log stays in memory until the replica has passed the log's end.
