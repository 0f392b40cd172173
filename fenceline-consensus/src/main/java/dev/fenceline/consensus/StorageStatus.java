package dev.fenceline.consensus;

/** What consensus tells its peers about this replica's storage. */
public interface StorageStatus {
  /** Returns the sequence below which this replica may lack results, or 0 if it lacks none. */
  default long getHistoryBoundary() {
    return 0;
  }

  /** Returns whether this replica refuses new requests for lack of space, and should not lead. */
  default boolean isDiskNearlyFull() {
    return false;
  }
}
