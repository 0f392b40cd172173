package dev.fenceline.client.stream;

import dev.fenceline.client.ResourceState;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.client.delivery.StateCopy;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;

/** Collects an application's {@link StateCopy} in the heap. */
public final class HeapCopyStore implements CopyStore {

  /** The heap of a copied resource and of a lease, without the name and the holder. */
  private static final int RESOURCE_BYTES = 256;

  private static final int LEASE_BYTES = 128;

  private final class HeapResource implements Resource {
    final Map<Long, ResourceState.Lease> leasesByStart = new TreeMap<>();
    final Set<TimeWindow> blockedWindows =
        new TreeSet<>(
            Comparator.comparingLong(TimeWindow::start).thenComparingLong(TimeWindow::end));
    long version;
    long balance;

    @Override
    public long getVersion() {
      return version;
    }

    @Override
    public long getBalance() {
      return balance;
    }

    @Override
    public void setState(long version, long balance) {
      this.version = version;
      this.balance = balance;
    }

    @Override
    public void putLease(ResourceState.Lease lease) {
      if (leasesByStart.put(lease.start(), lease) == null) {
        reserveHeap(LEASE_BYTES + 2L * lease.holder().length());
      }
    }

    @Override
    public void removeLease(long start) {
      leasesByStart.remove(start);
    }

    @Override
    public void setBlocked(TimeWindow window, boolean isBlocked) {
      if (!isBlocked) {
        blockedWindows.remove(window);
      } else if (blockedWindows.add(window)) {
        reserveHeap(LEASE_BYTES);
      }
    }

    ResourceState createState(String name) {
      return new ResourceState(
          name,
          version,
          balance,
          List.copyOf(leasesByStart.values()),
          false,
          List.copyOf(blockedWindows),
          Optional.empty());
    }
  }

  private final Map<String, HeapResource> resources = new TreeMap<>();
  private final long maxBytes;
  private long heapBytes;

  public HeapCopyStore(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  @Override
  public Resource openResource(String name) {
    return resources.computeIfAbsent(
        name,
        unused -> {
          reserveHeap(RESOURCE_BYTES + name.length());
          return new HeapResource();
        });
  }

  @Override
  public void addImportedPage(ZoneMoveStatus status) {
    throw new IllegalStateException(
        "an application's copy includes no open move, but got move_id=" + status.getMoveId());
  }

  /** Adds the resources to {@code copy}. */
  public StateCopy createState(StateCopier.Copy copy) {
    return new StateCopy(
        copy.position(),
        resources.entrySet().stream()
            .map(entry -> entry.getValue().createState(entry.getKey()))
            .toList(),
        copy.maxCommitTimestamp(),
        copy.restartEpoch(),
        copy.maxRestoredTimestamp(),
        copy.activatedMoveId());
  }

  /** Fails before the heap is full, which would end the event loops and leave the reads pending. */
  private void reserveHeap(long byteCount) {

    heapBytes += byteCount;
    if (heapBytes > maxBytes) {
      throw new CompletionException(
          new OutOfMemoryError(
              "the group's state needs more than %d bytes, which is half of the heap limit"
                  .formatted(maxBytes)));
    }
  }
}
