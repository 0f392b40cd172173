package dev.fenceline.server.replica;

import dev.fenceline.consensus.StorageStatus;

/** Reports the replica's missing history and its free space to consensus. */
record ReplicaStorageStatus(ReplicaServices services) implements StorageStatus {
  @Override
  public long getHistoryBoundary() {
    return services.chain.getHistoryBoundary();
  }

  @Override
  public boolean isDiskNearlyFull() {
    return services.store.isNearlyFull();
  }
}
