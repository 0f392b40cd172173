package dev.fenceline.client.stream;

import dev.fenceline.client.ResourceState;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.protocol.wire.ZoneMoveStatus;

/** Holds the state that a {@link StateCopier} reads. One thread at a time calls it. */
public interface CopyStore {

  /** One resource, which is valid until the next call of the store. */
  interface Resource {

    long getVersion();

    long getBalance();

    void setState(long version, long balance);

    /** Replaces any lease with the same start, and may remove others that it overlaps. */
    void putLease(ResourceState.Lease lease);

    /** Removes the lease with {@code start}, if there is one. */
    void removeLease(long start);

    void setBlocked(TimeWindow window, boolean isBlocked);
  }

  /** Returns the resource, which is empty at first. */
  Resource openResource(String name);

  /** Receives, in order, each result with a page of an open move into the group. */
  void addImportedPage(ZoneMoveStatus status);
}
