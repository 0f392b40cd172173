package dev.fenceline.engine;

import dev.fenceline.engine.calendar.Calendar;
import dev.fenceline.engine.calendar.LeasePrefetcher;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowCache;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.ResourceRow;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds resources by name, and loads them on demand. Lookups go to an open-addressing index on the
 * name's bytes. Its probe length is bounded, and a map behind it holds every cached resource, so
 * crafted hash collisions cost one map lookup each.
 */
final class ResourceTable {
  private static final int PROBE_LENGTH = 4;
  private static final int SLOTS_PER_RESOURCE = 4;
  private static final int RESOURCE_BYTES = 1024;

  private final Authorizer authorizer;
  private final StateReader reader;
  private final WriteBuffer historyRows;
  private final RowCache cache;
  private final Map<String, Resource> resources = new HashMap<>();
  private final List<Resource> dirtyResources = new ArrayList<>();
  private final LeasePrefetcher prefetcher = new LeasePrefetcher();
  private @Nullable Resource[] slots = new Resource[256];
  private long partNumber;

  /** Keeps the compiler from removing the reads of {@link #prefetchResources}. */
  @SuppressWarnings("unused")
  private long checksum;

  ResourceTable(Authorizer authorizer, StateReader reader, RowCache cache) {
    this.authorizer = authorizer;
    this.reader = reader;
    this.historyRows = new WriteBuffer(reader);
    this.cache = cache;
  }

  /** Validates a part, binds its effects to their resources and checks the coordinator's grants. */
  ResolvedPart resolvePart(Principal coordinator, byte[] bytes) throws RefusalException {
    if (bytes.length == 0 || bytes.length > Limits.MAX_PART_BYTES) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT,
          "the part has %s bytes; expected 1 to %s".formatted(bytes.length, Limits.MAX_PART_BYTES));
    }
    try {
      ResolvedPart part = resolveTrustedPart(bytes);
      authorizer.checkPartGrants(coordinator, part);
      return part;
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(exception);
    }
  }

  /** Binds the effects of a part that {@link #resolvePart} has accepted before. */
  ResolvedPart resolveTrustedPart(byte[] bytes) {
    partNumber++;
    List<ResolvedEffect> effects = new ArrayList<>(20);
    for (EffectCursor cursor = new EffectCursor(bytes); cursor.advance(); ) {
      effects.add(new ResolvedEffect(cursor));
    }
    prefetchResources(effects);
    for (ResolvedEffect effect : effects) {
      effect.resource = findResource(effect);
    }
    for (ResolvedEffect effect : effects) {
      Resource resource = effect.resource;
      if (resource.lastPartNumber == partNumber) {
        effect.previous = effects.get(resource.lastEffectIndex);
        effect.previous.next = effect;
      }
      resource.lastPartNumber = partNumber;
      resource.lastEffectIndex = effect.index;
      if (resource.calendar != null) {
        prefetcher.addLookup(resource.calendar, effect.first);
      }
    }
    prefetcher.prefetchLookups();
    return new ResolvedPart(bytes, effects);
  }

  /** Throws {@link IllegalArgumentException} if {@code name} is not a resource of this group. */
  Resource getResource(String name) {
    Resource resource = resources.get(name);
    if (resource == null) {
      resource = loadResource(name);
      resources.put(name, resource);
      if (resources.size() * SLOTS_PER_RESOURCE > slots.length) {
        slots = new Resource[slots.length * 2];
      }
    } else {
      resource.markReferenced();
    }
    return resource;
  }

  /** Runs an admitted effect on the resource's committed state. */
  void commitEffect(ResolvedEffect effect) {
    Resource resource = effect.resource;
    switch (effect.operation) {
      case EffectCursor.ACQUIRE_LEASE -> {
        if (resource.calendar == null) {
          resource.calendar = Calendar.createEmpty(resource.name, reader, cache);
        }
        resource.calendar.insertLease(
            effect.first, effect.second, effect.part, effect.textOffset, effect.textLength);
      }
      case EffectCursor.RELEASE_LEASE -> {
        Calendar calendar = resource.calendar;
        if (calendar == null || !effect.seekReleasedLease(calendar)) {
          throw new IllegalStateException(
              "resource %s lacks the admitted lease with start=%s"
                  .formatted(Names.quote(resource.getName()), effect.first));
        }
        effect.releasedLeaseEnd = calendar.getEnd();
        calendar.removeLease();
      }
      case EffectCursor.POST_LEDGER_LINE -> resource.balance += effect.first;
      default -> {
        return;
      }
    }
    markDirty(resource);
  }

  /** Gives the resource its next version, and returns it. */
  long incrementVersion(Resource resource) {
    markDirty(resource);
    return ++resource.version;
  }

  int getDirtyResourceCount() {
    return dirtyResources.size();
  }

  /** Adds every dirty resource, lease page and history chunk to the checkpoint. */
  void flushResources(Checkpoint checkpoint) {
    dirtyResources.forEach(resource -> checkpoint.addChange(resource.captureRow()));
    dirtyResources.clear();
    cache.flushChanges(checkpoint);
    historyRows.captureChanges(checkpoint);
  }

  void onCheckpointStored(long sequence) {
    cache.onCheckpointStored(sequence);
    historyRows.onCheckpointStored(sequence);
  }

  void forgetResource(Resource resource) {
    resources.remove(resource.getName());
    for (int probe = 0; probe < PROBE_LENGTH; probe++) {
      int slot = getSlot(resource.nameHash, probe);
      if (resource.equals(slots[slot])) {
        slots[slot] = null;
      }
    }
  }

  private void markDirty(Resource resource) {
    if (!cache.isDirty(resource)) {
      cache.markDirty(resource);
      dirtyResources.add(resource);
    }
  }

  /** Reads each effect's most likely resource in a short loop, so that the cache misses overlap. */
  private void prefetchResources(List<ResolvedEffect> effects) {
    for (ResolvedEffect effect : effects) {
      Resource resource = slots[getSlot(effect.nameHash, 0)];
      if (resource != null) {
        checksum +=
            resource.name.length
                + (resource.calendar == null ? 0 : resource.calendar.getCachedPageCount());
      }
    }
  }

  private Resource findResource(ResolvedEffect effect) {
    long hash = effect.nameHash;
    for (int probe = 0; probe < PROBE_LENGTH; probe++) {
      Resource resource = slots[getSlot(hash, probe)];
      if (resource != null && resource.nameHash == hash && effect.namesResource(resource)) {
        resource.markReferenced();
        return resource;
      }
    }
    return indexResource(effect, hash);
  }

  private Resource indexResource(ResolvedEffect effect, long hash) {
    Resource resource = getResource(effect.getResourceName());
    // Decoding replaces malformed bytes, which would give one resource several encodings.
    if (!effect.namesResource(resource)) {
      throw new IllegalArgumentException(
          "effect at index " + effect.index + " has a resource name that is not UTF-8");
    }
    if (resource.getName().lastIndexOf('/') != effect.getZone().length()) {
      throw new IllegalArgumentException(
          "effect at index " + effect.index + " has a zone that is not terminal/zone");
    }
    resource.nameHash = hash;
    int probe = 0;
    while (probe < PROBE_LENGTH - 1 && slots[getSlot(hash, probe)] != null) {
      probe++;
    }
    slots[getSlot(hash, probe)] = resource;
    return resource;
  }

  private int getSlot(long hash, int probe) {
    return ((int) hash + probe) & (slots.length - 1);
  }

  private Resource loadResource(String name) {
    int terminalIndex = authorizer.checkResource(name);
    byte[] nameBytes = name.getBytes(StandardCharsets.UTF_8);
    byte[] value = reader.get(Resource.createRowKey(nameBytes));
    ResourceRow row =
        value == null
            ? ResourceRow.getDefaultInstance()
            : KeySpace.parseRow(ResourceRow.parser(), value);
    Resource resource =
        new Resource(
            this, nameBytes, terminalIndex, new ResourceHistory(nameBytes, historyRows, row));
    resource.version = row.getVersion();
    resource.balance = row.getBalance();
    resource.calendar = row.getHasCalendar() ? new Calendar(nameBytes, reader, cache) : null;
    cache.addEntry(resource, RESOURCE_BYTES);
    return resource;
  }
}
