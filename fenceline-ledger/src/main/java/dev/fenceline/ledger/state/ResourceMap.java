package dev.fenceline.ledger.state;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A group's resources by name. The recently changed ones are in the heap, and the rest on disk. */
public final class ResourceMap implements AutoCloseable {
  /** The next candidate for eviction is first. It supersedes the resource on disk. */
  private final LinkedHashMap<String, LedgerResource> heapResources = new LinkedHashMap<>();

  private final int maxHeapCount;
  private final @Nullable Path spillDirectory;
  private int resourceCount;

  /** Null until the first eviction. */
  private @Nullable SpilledResources spilled;

  /** A copy has this instead of {@code spilled}. */
  private SpilledResources.@Nullable View spilledView;

  /** Keeps every resource in the heap. */
  public ResourceMap() {
    this.maxHeapCount = Integer.MAX_VALUE;
    this.spillDirectory = null;
  }

  /** Keeps the resources beyond {@code maxHeapCount} in {@code spillDirectory}, until closed. */
  public ResourceMap(int maxHeapCount, Path spillDirectory) {
    this.maxHeapCount = maxHeapCount;
    this.spillDirectory = spillDirectory;
  }

  int getHeapCount() {
    return heapResources.size();
  }

  /** Returns a resource that the caller must not change, or null. */
  @Nullable LedgerResource findResource(String name) {
    LedgerResource resource = heapResources.get(name);
    return resource != null || spilled == null ? resource : spilled.readResource(name);
  }

  /** Loads or creates a resource, which the caller may change until it is evicted. */
  LedgerResource openResource(String name) {
    return heapResources.computeIfAbsent(
        name,
        _ -> {
          LedgerResource resource = spilled == null ? null : spilled.readResource(name);
          return resource == null ? new LedgerResource(name, resourceCount++) : resource;
        });
  }

  /** Moves the excess to disk by the second-chance algorithm. */
  void evictResources(Consumer<LedgerResource> onEvicted) {
    while (heapResources.size() > maxHeapCount) {
      LedgerResource resource = heapResources.pollFirstEntry().getValue();
      if (resource.isReferenced) {
        resource.isReferenced = false;
        heapResources.putLast(resource.getName(), resource);
      } else {
        if (spilled == null) {
          spilled = new SpilledResources(Objects.requireNonNull(spillDirectory));
        }
        spilled.writeResource(resource);
        onEvicted.accept(resource);
      }
    }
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
      output.writeUTF(resource.getName());
      resource.writeTo(output);
    }
    if (spilledView != null) {
      spilledView.writeTo(output, heapResources.keySet());
    }
  }

  /** Requires an empty map. */
  void readFrom(DataInput input) throws IOException {
    for (int count = input.readInt(); count > 0; count--) {
      var resource = new LedgerResource(input.readUTF(), resourceCount++);
      resource.readFrom(input);
      heapResources.put(resource.getName(), resource);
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
