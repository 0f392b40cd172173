# A running replica with dropped blocks stayed `RECOVERING`

**Found by** a model's review of the fix that archives such a directory at a start.

**Cause.** A running replica checked a new restore only if its log permitted voting. One that `restore` had filled from a backup of the lost history, before the acceptance, kept running without a way to rejoin.

**Fix.** At each accepted restore, a running replica applies the test of its start, `ReplicaStorage.isSuperseded`. It stops if that holds, and the next start archives the directory. The shipped unit restarts it.

**A wrong guess.** The first attempt replaced the existing check by this one, and triggered it by the restart epoch. That epoch rises when an acceptance starts, before the restore is listed, so the replica never stopped. It would also have let an original directory vote beside a started restore. Both checks stay.

**Test.** `AbandonedRestoreIT.stopsARunningReplicaWithDroppedBlocksAtTheAcceptanceSoThatItRejoins`. That class's setup now waits for the shard: on a busy machine it could kill the group before the shard's first answer, and `accept-restore` then rightly refused the shard's record.
