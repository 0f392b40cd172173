package dev.fenceline.ledger.state;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A group's resources by name. The recently changed ones are in the heap, and the rest on disk. */
public final class ResourceMap implements AutoCloseable {
  /** A quarter of the heap that a shard allows for each resource. A snapshot can retain as much. */
  private static final long LEASE_BYTES_PER_RESOURCE = 512;

  /** This many blocked windows take as much heap as a resource may. */
  private static final int WINDOWS_PER_RESOURCE = 16;

  /** The next candidate for eviction is first. It supersedes the resource on disk. */
  private final LinkedHashMap<String, LedgerResource> heapResources = new LinkedHashMap<>();

  private final int maxHeapCount;
  private final @Nullable Path spillDirectory;
  private final @Nullable LeaseCache leaseCache;
  private int resourceCount;
  private long heapWindowCount;

  /** Null until the first eviction. */
  private @Nullable SpilledResources spilled;

  /** A copy has this instead of {@code spilled}. */
  private SpilledResources.@Nullable View spilledView;

  /** Keeps every resource in the heap. */
  public ResourceMap() {
    this.maxHeapCount = Integer.MAX_VALUE;
    this.spillDirectory = null;
    this.leaseCache = null;
  }

  /**
   * Keeps the resources beyond {@code maxHeapCount}, and the leases beyond a proportional size, in
   * {@code spillDirectory}, until closed.
   */
  public ResourceMap(int maxHeapCount, Path spillDirectory) {
    this.maxHeapCount = maxHeapCount;
    this.spillDirectory = spillDirectory;
    this.leaseCache = new LeaseCache(maxHeapCount * LEASE_BYTES_PER_RESOURCE, this::openDatabase);
  }

  int getResourceCount() {
    return resourceCount;
  }

  int getHeapCount() {
    return heapResources.size();
  }

  /** Returns a resource that the caller must not change, or null. */
  @Nullable LedgerResource findResource(String name) {
    LedgerResource resource = heapResources.get(name);
    return resource != null || spilled == null ? resource : spilled.readResource(name, leaseCache);
  }

  /** Lists the names of the matching resources. It reads all of those on disk. */
  List<String> listNames(Predicate<LedgerResource> predicate) {
    List<String> names = new ArrayList<>();
    heapResources.values().stream()
        .filter(predicate)
        .forEach(resource -> names.add(resource.getName()));
    if (spilled != null) {
      names.addAll(
          spilled.listNames(
              predicate.and(resource -> !heapResources.containsKey(resource.getName()))));
    }
    return names;
  }

  /** Loads or creates a resource, which the caller may change until it is evicted. */
  LedgerResource openResource(String name) {
    return heapResources.computeIfAbsent(
        name,
        _ -> {
          LedgerResource resource = spilled == null ? null : spilled.readResource(name, leaseCache);
          return adoptResource(
              resource == null ? new LedgerResource(name, resourceCount++, leaseCache) : resource);
        });
  }

  private LedgerResource adoptResource(LedgerResource resource) {
    resource.owner = this;
    addHeapWindows(resource.getBlockedWindowCount());
    return resource;
  }

  /** {@code count} may be negative. */
  void addHeapWindows(int count) {
    heapWindowCount += count;
  }

  /**
   * Moves the excess resources to disk by the second-chance algorithm, and then the excess leases.
   */
  void evictResources(Consumer<LedgerResource> onEvicted) {
    while (heapResources.size() + heapWindowCount / WINDOWS_PER_RESOURCE > maxHeapCount) {
      LedgerResource resource = heapResources.pollFirstEntry().getValue();
      if (resource.isReferenced) {
        resource.isReferenced = false;
        heapResources.putLast(resource.getName(), resource);
      } else {
        resource.calendar.spillChunks();
        openDatabase().writeResource(resource);
        addHeapWindows(-resource.getBlockedWindowCount());
        resource.owner = null;
        onEvicted.accept(resource);
      }
    }
    if (leaseCache != null) {
      leaseCache.evictChunks();
    }
  }

  private SpilledResources openDatabase() {
    if (spilled == null) {
      spilled = new SpilledResources(Objects.requireNonNull(spillDirectory));
    }
    return spilled;
  }

  /** Returns a copy for {@link #writeTo} on another thread. Close it before this map. */
  ResourceMap createCopy() {
    ResourceMap copy = new ResourceMap();
    heapResources.forEach((name, resource) -> copy.heapResources.put(name, resource.createCopy()));
    copy.resourceCount = resourceCount;
    copy.spilledView = spilled == null ? null : spilled.createView();
    return copy;
  }

  /** Requires a copy, or a map that keeps every resource in the heap. */
  void writeTo(DataOutput output) throws IOException {
    if (spilled != null) {
      throw new IllegalStateException("only a copy can write resources that are on disk");
    }
    output.writeInt(resourceCount);
    for (LedgerResource resource : heapResources.values()) {
      resource.writeTo(output, spilledView);
    }
    if (spilledView != null) {
      spilledView.writeTo(output, heapResources.keySet());
    }
  }

  /** Requires an empty map. */
  void readFrom(DataInput input) throws IOException {
    for (int count = input.readInt(); count > 0; count--) {
      var resource = new LedgerResource(input.readUTF(), resourceCount++, leaseCache);
      resource.readHeader(input);
      resource.calendar.readFrom(input);
      heapResources.put(resource.getName(), adoptResource(resource));
      evictResources(_ -> {});
    }
  }

  @Override
  public void close() {
    if (spilledView != null) {
      spilledView.close();
    }
    if (spilled != null) {
      spilled.close();
    }
  }
}
