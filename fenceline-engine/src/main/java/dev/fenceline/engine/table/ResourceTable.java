package dev.fenceline.engine.table;

import dev.fenceline.engine.access.Authorizer;
import dev.fenceline.engine.access.BlockBudget;
import dev.fenceline.engine.access.ZoneOwnership;
import dev.fenceline.engine.calendar.Calendar;
import dev.fenceline.engine.calendar.OccupancyCache;
import dev.fenceline.engine.resource.BlockedWindows;
import dev.fenceline.engine.resource.Contention;
import dev.fenceline.engine.resource.ResolvedEffect;
import dev.fenceline.engine.resource.ResolvedPart;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.resource.ResourceHistory;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.ReadAhead;
import dev.fenceline.engine.state.RowCache;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.InvalidInputException;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.ResourceRow;
import dev.fenceline.protocol.wire.StoredWindow;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds resources by name, and loads them on demand. Lookups go to an open-addressing index on the
 * name's bytes. Its probe length is bounded, and a map behind it holds every cached resource, so
 * crafted hash collisions cost one map lookup each.
 */
public final class ResourceTable {
  /** Observes the changes of the committed state. */
  public interface ChangeListener {
    void onEffectCommitted(ResolvedEffect effect);

    void onVersionAdded(Resource resource);
  }

  private static final int PROBE_LENGTH = 4;
  private static final int SLOTS_PER_RESOURCE = 4;

  /** The memory of a version in a history chunk. */
  private static final int VERSION_BYTES = 8;

  private static final byte[] VOIDED_ROW = {1};

  public final ResourceListing listing;

  /** For scans, which read the rows that are not cached in the order of their keys. */
  public final ReadAhead readAhead;

  private final ExecutionRules rules;
  private final Authorizer authorizer;
  private final ZoneOwnership ownership;
  private final BlockBudget budget;
  private final StateReader reader;
  private final WriteBuffer historyRows;
  private final RowCache cache;
  private final OccupancyCache occupancy;
  private final Map<String, Resource> resources = new HashMap<>();
  private final List<Resource> dirtyResources = new ArrayList<>();
  private final PartResolver resolver;
  private final List<ResolvedPart> preparedParts = new ArrayList<>();
  private final Consumer<Resource> evictionListener = this::forgetResource;
  private @Nullable ChangeListener changeListener;
  private @Nullable Resource[] slots = new Resource[256];

  /** Keeps the compiler from removing the prefetching reads. */
  @SuppressWarnings("unused")
  private long checksum;

  public ResourceTable(
      ExecutionRules rules,
      Authorizer authorizer,
      ZoneOwnership ownership,
      BlockBudget budget,
      StateReader reader,
      WriteBuffer historyRows,
      RowCache cache,
      OccupancyCache occupancy) {
    this.readAhead = new ReadAhead(reader);
    this.listing = new ResourceListing(reader);
    this.rules = rules;
    this.authorizer = authorizer;
    this.ownership = ownership;
    this.budget = budget;
    this.reader = reader;
    this.historyRows = historyRows;
    this.cache = cache;
    this.occupancy = occupancy;
    this.resolver = new PartResolver(rules, this, occupancy);
  }

  /** Validates a part, binds its effects to their resources and checks the coordinator's grants. */
  public ResolvedPart resolvePart(ParsedAttempt attempt, byte[] bytes) throws RefusalException {
    Principal coordinator = Principal.ofCoordinator(attempt.getCoordinator());
    // An invalid part costs as much as the largest one, since it may fail at its last effect.
    budget.addCost((long) Limits.MAX_EFFECTS_PER_BRANCH * BlockBudget.EFFECT_COST);
    ResolvedPart part = takePreparedPart(bytes);
    if (part == null) {
      part = bindParts(coordinator, List.of(bytes), false)[0];
      resolver.searchCalendars(false);
    } else {
      authorizer.checkPartGrants(coordinator, part);
    }
    budget.addCost(
        (long) (part.effects.size() - Limits.MAX_EFFECTS_PER_BRANCH) * BlockBudget.EFFECT_COST);
    budget.addPageCost(part.countPageLookups());
    ownership.checkPart(part, /* isAdmission= */ true);
    if (rules.checksLinePairsAndNewNames()) {
      if (!attempt.isCompensation()) {
        PartChecks.checkNoCompensationEffect(part);
      }
      PartChecks.checkNewNames(part);
    }
    return part;
  }

  /**
   * Like {@link #resolvePart}, but the next call overwrites the effects of the result. It accepts a
   * look-alike name: the launch may precede the retry of a decision that has an outcome.
   */
  public ResolvedPart[] resolveTransientParts(Principal coordinator, List<byte[]> parts)
      throws RefusalException {
    ResolvedPart[] resolved = bindParts(coordinator, parts, true);
    for (ResolvedPart part : resolved) {
      ownership.checkPart(part, /* isAdmission= */ false);
    }
    resolver.findFreeWindows();
    resolver.searchCalendars(false);
    return resolved;
  }

  /** Returns the unsettled entries of a resource, if it has any. Such a resource is cached. */
  public @Nullable Contention findContention(String name) {
    Resource resource = resources.get(name);
    return resource == null ? null : resource.contention;
  }

  /** Binds the effects of a part that {@link #resolvePart} has accepted before. */
  public ResolvedPart resolveTrustedPart(byte[] bytes) {
    ResolvedPart part = resolver.bindParts(List.of(bytes), false)[0];
    resolver.searchCalendars(true);
    return part;
  }

  /**
   * Resolves together the parts that {@link #resolvePart} will most likely get next, in place of
   * those of the last call. No resource may be evicted while any is prepared.
   */
  public void prepareParts(List<byte[]> parts) {
    preparedParts.clear();
    cache.evictAfterGrowth();
    try {
      Collections.addAll(preparedParts, resolver.bindParts(parts, false));
      resolver.searchCalendars(true);
    } catch (IllegalArgumentException _) {
      // resolvePart reports the invalid part to its own request.
    }
  }

  /** Throws {@link IllegalArgumentException} if {@code name} is not a resource of this group. */
  public Resource getResource(String name) {
    Resource resource = resources.get(name);
    if (resource == null) {
      resource = loadResource(name, reader);
      cache.addEntry(resource, resource.getByteCount());
      resources.put(name, resource);
      if (resources.size() * SLOTS_PER_RESOURCE > slots.length) {
        slots = new Resource[slots.length * 2];
      }
    } else {
      resource.markReferenced();
    }
    return resource;
  }

  /**
   * Like {@link #getResource}, but it leaves the cache unchanged. The result is only for reading.
   */
  public Resource peekResource(String name) {
    Resource resource = resources.get(name);
    return resource == null ? loadResource(name, readAhead) : resource;
  }

  /** Reads the lease pages that {@link #commitPart} will change for reserved parts. */
  public void prefetchCommits(List<ResolvedPart> parts) {
    resolver.prefetchCommits(parts);
  }

  /** Runs an admitted part on the committed state. */
  public void commitPart(ResolvedPart part) {
    for (ResolvedEffect effect : part.effects) {
      commitEffect(effect);
    }
  }

  private void commitEffect(ResolvedEffect effect) {
    Resource resource = effect.resource;
    switch (effect.operation) {
      case EffectCursor.ACQUIRE_LEASE -> {
        Calendar calendar = openCalendar(resource);
        calendar.suggestPage(effect.pageIndex);
        calendar.insertLease(
            effect.first,
            effect.second,
            effect.part,
            effect.textOffset,
            effect.textLength,
            effect.leaseOrigin,
            rules.sizesPagesByHolderLength()
                ? Calendar.computePageCapacity(effect.textLength)
                : Calendar.MAX_PAGE_CAPACITY);
      }
      case EffectCursor.RELEASE_LEASE -> {
        Calendar calendar = resource.calendar;
        if (calendar == null || !effect.seekReleasedLease(calendar)) {
          throw new IllegalStateException(
              "resource %s lacks the admitted lease with start=%s"
                  .formatted(Names.quote(resource.getName()), effect.first));
        }
        effect.releasedLeaseEnd = calendar.getEnd();
        effect.leaseOrigin = calendar.getOrigin();
        calendar.removeLease();
      }
      case EffectCursor.POST_LEDGER_LINE -> resource.balance += effect.first;
      case EffectCursor.VOID_WINDOW -> voidOrigin(resource, effect.leaseOrigin);
      case EffectCursor.BLOCK_RESOURCE, EffectCursor.UNBLOCK_RESOURCE ->
          changeBlockedWindows(effect);
      default -> {
        return;
      }
    }
    markDirty(resource);
    if (changeListener != null) {
      changeListener.onEffectCommitted(effect);
    }
  }

  /** Sets the receiver of all further changes. */
  public void setChangeListener(@Nullable ChangeListener listener) {
    changeListener = listener;
  }

  /** The caller inserts a lease at once. */
  public Calendar openCalendar(Resource resource) {
    if (resource.calendar == null) {
      resource.calendar = Calendar.createEmpty(resource.name, reader, cache, occupancy);
    }
    return resource.calendar;
  }

  /** Requires {@link ResourceRedoLog#requireFlush}, since no commit explains the change. */
  public void replaceState(Resource resource, long balance, BlockedWindows windows) {
    resource.balance = balance;
    resource.blockedWindows = windows;
    cache.resizeEntry(resource, resource.getByteCount());
    markDirty(resource);
  }

  /** Continues after a positive {@code version} that another group has given. */
  public void adoptVersion(Resource resource, long version) {
    if (resource.version == 0) {
      listing.addName(resource.name);
    }
    resource.version = resource.history.skipVersions(version);
    markDirty(resource);
  }

  /** Returns a copy of a moved resource to the last version that this group has given. */
  public void dropAdoptedVersions(Resource resource) {
    if (resource.version != 0) {
      adoptVersion(resource, resource.history.getImportedVersion());
      if (resource.version == 0) {
        listing.removeName(resource.name);
      }
    }
  }

  public void voidOrigin(Resource resource, long origin) {
    historyRows.putRow(createVoidedKey(resource, origin), VOIDED_ROW);
  }

  public List<Long> listVoidedOrigins(Resource resource, long fromOrigin, int limit) {
    return historyRows
        .readPage(
            createVoidedKey(resource, fromOrigin).getBytes(),
            createVoidedKey(resource, Long.MAX_VALUE).getBytes(),
            limit)
        .keySet()
        .stream()
        .map(key -> KeySpace.getSignedNumber(key.getBytes()))
        .toList();
  }

  /** Returns whether a compensation has voided a window of {@code resource} with this origin. */
  public boolean isVoided(Resource resource, long origin) {
    return historyRows.getRow(createVoidedKey(resource, origin)) != null;
  }

  private static RowKey createVoidedKey(Resource resource, long origin) {
    return new RowKey(KeySpace.VOIDED_ORIGIN.createKey(resource.name, origin));
  }

  private void changeBlockedWindows(ResolvedEffect effect) {
    Resource resource = effect.resource;
    StoredWindow removed = resource.blockedWindows.findWindow(effect);
    if (removed != null) {
      effect.leaseOrigin = removed.getOrigin();
    }
    resource.blockedWindows = resource.blockedWindows.applyEffect(effect);
    cache.resizeEntry(resource, resource.getByteCount());
  }

  /** Gives the resource its next version, and returns it. */
  public long incrementVersion(Resource resource) {
    markDirty(resource);
    cache.getOpenGeneration().retainBytes(VERSION_BYTES);
    if (resource.version == 0) {
      listing.addName(resource.name);
    }
    resource.version++;
    if (changeListener != null) {
      changeListener.onVersionAdded(resource);
    }
    return resource.version;
  }

  /** Lists the next resources that the group serves. Only the last page is empty. */
  public List<String> listNames(String afterName) {
    byte[] after = afterName.getBytes(StandardCharsets.UTF_8);
    while (true) {
      List<byte[]> page = listing.listNames(new byte[0], after, Limits.MAX_PAGE_SIZE);
      List<String> names =
          page.stream()
              .map(name -> new String(name, StandardCharsets.UTF_8))
              .filter(ownership::isServed)
              .toList();
      if (page.isEmpty() || !names.isEmpty()) {
        return names;
      }
      after = page.getLast();
    }
  }

  int getDirtyResourceCount() {
    return dirtyResources.size();
  }

  /** Adds every dirty resource, lease page and history chunk to the checkpoint. */
  void flushResources(Checkpoint checkpoint) {
    dirtyResources.forEach(resource -> checkpoint.addChange(resource.captureRow()));
    checkpoint.addRetainedBytes((long) dirtyResources.size() * Resource.BASE_BYTES);
    dirtyResources.clear();
    listing.onFlushed(checkpoint.getSequence());
    cache.flushChanges(checkpoint);
    historyRows.captureChanges(checkpoint);
  }

  public void onCheckpointStored(long sequence) {
    cache.onCheckpointStored(sequence);
    listing.onCheckpointStored(sequence);
    readAhead.clearRows();
    historyRows.onCheckpointStored(sequence);
  }

  private void forgetResource(Resource resource) {
    resources.remove(resource.getName());
    for (int probe = 0; probe < PROBE_LENGTH; probe++) {
      int slot = getSlot(resource.nameHash, probe);
      if (resource.equals(slots[slot])) {
        slots[slot] = null;
      }
    }
  }

  private ResolvedPart[] bindParts(Principal coordinator, List<byte[]> parts, boolean isTransient)
      throws RefusalException {
    try {
      ResolvedPart[] resolved = resolver.bindParts(parts, isTransient);
      for (ResolvedPart part : resolved) {
        authorizer.checkPartGrants(coordinator, part);
      }
      return resolved;
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(exception);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable ResolvedPart takePreparedPart(byte[] bytes) {
    for (int index = 0; index < preparedParts.size(); index++) {
      if (preparedParts.get(index).bytes == bytes) {
        return preparedParts.remove(index);
      }
    }
    return null;
  }

  private void markDirty(Resource resource) {
    if (!cache.isDirty(resource)) {
      cache.markDirty(resource);
      cache.addChangedBytes(Resource.BASE_BYTES);
      dirtyResources.add(resource);
    }
  }

  /** Reads the most likely resource of each hash in short loops, so that the misses overlap. */
  void prefetchResources(int[] nameHashes, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += slots[getSlot(nameHashes[index], 0)] == null ? 1 : 0;
    }
    for (int index = 0; index < count; index++) {
      Resource resource = slots[getSlot(nameHashes[index], 0)];
      if (resource != null) {
        // These fields are in the first, middle and last cache line of the object.
        sum +=
            (resource.isReferenced() ? 1 : 0)
                + resource.nameHead
                + (resource.calendar == null ? 0 : 1);
      }
    }
    checksum += sum;
  }

  Resource findResource(ResolvedEffect effect) {
    int hash = effect.nameHash;
    for (int probe = 0; probe < PROBE_LENGTH; probe++) {
      Resource resource = slots[getSlot(hash, probe)];
      if (resource != null && effect.namesIndexedResource(resource)) {
        resource.markReferenced();
        return resource;
      }
    }
    return indexResource(effect, hash);
  }

  private Resource indexResource(ResolvedEffect effect, int hash) {
    Resource resource = getResource(effect.getResourceName());
    // Decoding replaces malformed bytes, which would give one resource several encodings.
    if (!effect.namesResource(resource)) {
      throw new InvalidInputException(ReasonCode.EFFECT_NAME_NOT_UTF8, effect.index);
    }
    if (resource.getName().lastIndexOf('/') != effect.getZone().length()) {
      throw new InvalidInputException(ReasonCode.EFFECT_ZONE_MALFORMED, effect.index);
    }
    effect.indexName(resource);
    int probe = 0;
    while (probe < PROBE_LENGTH - 1 && slots[getSlot(hash, probe)] != null) {
      probe++;
    }
    slots[getSlot(hash, probe)] = resource;
    return resource;
  }

  private int getSlot(int hash, int probe) {
    return (hash + probe) & (slots.length - 1);
  }

  private Resource loadResource(String name, StateReader source) {
    int terminalIndex = authorizer.checkResource(name);
    byte[] nameBytes = name.getBytes(StandardCharsets.UTF_8);
    byte[] value = source.get(Resource.createRowKey(nameBytes));
    ResourceRow row =
        value == null
            ? ResourceRow.getDefaultInstance()
            : KeySpace.parseRow(ResourceRow.parser(), value);
    Resource resource =
        new Resource(
            evictionListener,
            nameBytes,
            terminalIndex,
            new ResourceHistory(nameBytes, historyRows, row));
    resource.version = row.getVersion();
    resource.balance = row.getBalance();
    resource.blockedWindows = BlockedWindows.fromRows(row.getBlockedWindowsList());
    resource.calendar =
        row.getHasCalendar() ? new Calendar(nameBytes, reader, cache, occupancy) : null;
    return resource;
  }
}
