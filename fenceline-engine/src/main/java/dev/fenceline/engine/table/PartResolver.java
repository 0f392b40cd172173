package dev.fenceline.engine.table;

import dev.fenceline.engine.calendar.Calendar;
import dev.fenceline.engine.calendar.LeaseSearch;
import dev.fenceline.engine.calendar.OccupancyCache;
import dev.fenceline.engine.resource.ResolvedEffect;
import dev.fenceline.engine.resource.ResolvedPart;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.protocol.InvalidInputException;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.ReasonCode;
import java.util.Arrays;
import java.util.List;

/**
 * Binds the effects of parts to their resources, and looks up their lease windows. It takes each
 * step for all effects together, so that the cache misses of different effects overlap.
 */
final class PartResolver {
  private final ExecutionRules rules;
  private final ResourceTable resources;
  private final OccupancyCache occupancy;
  private final LeaseSearch search = new LeaseSearch();
  private final ResolvedEffect[] searchedEffects = new ResolvedEffect[LeaseSearch.CAPACITY];
  private int lookupCount;

  /** The effects of the current call. A transient call reuses the objects in {@code pool}. */
  private ResolvedEffect[] effects = new ResolvedEffect[LeaseSearch.CAPACITY];

  private ResolvedEffect[] pool = new ResolvedEffect[effects.length];
  private int[] nameHashes = new int[effects.length];
  private int effectCount;
  private long partNumber;

  /** The acquires of the current call, by index in {@code effects}, and their cache entries. */
  private int[] acquireIndexes = new int[effects.length];

  private int[] entryOffsets = new int[effects.length];

  /** Keeps the compiler from removing the prefetching reads. */
  @SuppressWarnings("unused")
  private long checksum;

  PartResolver(ExecutionRules rules, ResourceTable resources, OccupancyCache occupancy) {
    this.rules = rules;
    this.occupancy = occupancy;
    this.resources = resources;
  }

  /**
   * Decodes parts and binds their effects.
   *
   * @param isTransient if true, the next such call overwrites the effects of the result
   * @throws IllegalArgumentException if a part is invalid
   */
  ResolvedPart[] bindParts(List<byte[]> encodedParts, boolean isTransient) {
    ResolvedPart[] parts = new ResolvedPart[encodedParts.size()];
    effectCount = 0;
    for (int index = 0; index < parts.length; index++) {
      parts[index] = decodePart(encodedParts.get(index), isTransient);
    }
    resources.prefetchResources(nameHashes, effectCount);
    bindResources();
    return parts;
  }

  /** Marks the windows of the last {@link #bindParts} that the occupancy cache proves free. */
  void findFreeWindows() {
    int count = 0;
    for (int index = 0; index < effectCount; index++) {
      acquireIndexes[count] = index;
      count += effects[index].isAcquire() ? 1 : 0;
    }
    for (int index = 0; index < count; index++) {
      entryOffsets[index] = locateEntry(effects[acquireIndexes[index]]);
    }
    prefetchEntries(count);
    for (int index = 0; index < count; index++) {
      ResolvedEffect effect = effects[acquireIndexes[index]];
      Calendar calendar = effect.resource.calendar;
      if (calendar != null && occupancy.isKnownFree(calendar, effect.first, effect.second)) {
        effect.markWindowFree();
      }
    }
  }

  /** Looks up the windows of the last {@link #bindParts}, and prefetches for a commit if asked. */
  void searchCalendars(boolean isCommitLikely) {
    for (int index = 0; index < effectCount; index++) {
      ResolvedEffect effect = effects[index];
      Calendar calendar = effect.resource.calendar;
      if (calendar != null && !effect.isWindowKnownFree(calendar)) {
        addLookup(effect, calendar, isCommitLikely);
      }
    }
    runLookups(isCommitLikely);
  }

  /** Looks up the windows of parts that were bound earlier, and prefetches for their commits. */
  void prefetchCommits(List<ResolvedPart> parts) {
    for (ResolvedPart part : parts) {
      for (ResolvedEffect effect : part.effects) {
        Calendar calendar = effect.resource.calendar;
        if (calendar != null) {
          addLookup(effect, calendar, true);
        }
      }
    }
    runLookups(true);
  }

  private void addLookup(ResolvedEffect effect, Calendar calendar, boolean isCommitLikely) {
    search.setLookup(lookupCount, calendar, effect.first);
    searchedEffects[lookupCount++] = effect;
    if (lookupCount == LeaseSearch.CAPACITY) {
      runLookups(isCommitLikely);
    }
  }

  private int locateEntry(ResolvedEffect effect) {
    Calendar calendar = effect.resource.calendar;
    return calendar == null ? 0 : occupancy.locateEntry(calendar.getOccupancyKey(), effect.first);
  }

  private void prefetchEntries(int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += occupancy.prefetchEntry(entryOffsets[index]);
    }
    checksum += sum;
  }

  private ResolvedPart decodePart(byte[] bytes, boolean isTransient) {
    if (bytes.length == 0 || bytes.length > Limits.MAX_PART_BYTES) {
      throw new InvalidInputException(
          ReasonCode.PART_SIZE_OUT_OF_RANGE, bytes.length, Limits.MAX_PART_BYTES);
    }
    int firstIndex = effectCount;
    // A transient part is launched for a future block, which has the current rules.
    int lastOperation = isTransient ? EffectCursor.LAST_OPERATION : rules.getLastOperation();
    for (EffectCursor cursor = new EffectCursor(bytes, lastOperation);
        cursor.advance();
        effectCount++) {
      if (effectCount == effects.length) {
        effects = Arrays.copyOf(effects, effectCount * 2);
        pool = Arrays.copyOf(pool, effects.length);
        nameHashes = Arrays.copyOf(nameHashes, effects.length);
        acquireIndexes = new int[effects.length];
        entryOffsets = new int[effects.length];
      }
      ResolvedEffect effect = isTransient ? getPooledEffect() : new ResolvedEffect();
      effect.readEffect(cursor);
      effects[effectCount] = effect;
      nameHashes[effectCount] = effect.nameHash;
    }
    return new ResolvedPart(
        bytes, Arrays.asList(Arrays.copyOfRange(effects, firstIndex, effectCount)));
  }

  private ResolvedEffect getPooledEffect() {
    if (pool[effectCount] == null) {
      pool[effectCount] = new ResolvedEffect();
    }
    return pool[effectCount];
  }

  private void bindResources() {
    for (int index = 0; index < effectCount; index++) {
      ResolvedEffect effect = effects[index];
      partNumber += effect.index == 0 ? 1 : 0;
      Resource resource = resources.findResource(effect);
      effect.resource = resource;
      if (resource.lastPartNumber == partNumber) {
        effect.previous = effects[resource.lastEffectIndex];
        effect.previous.next = effect;
      }
      resource.lastPartNumber = partNumber;
      resource.lastEffectIndex = index;
    }
  }

  private void runLookups(boolean isCommitLikely) {
    int count = lookupCount;
    lookupCount = 0;
    search.runLookups(count);
    if (isCommitLikely) {
      search.prefetchChanges(count);
      for (int index = 0; index < count; index++) {
        entryOffsets[index] = locateEntry(searchedEffects[index]);
      }
      prefetchEntries(count);
    }
    for (int index = 0; index < count; index++) {
      ResolvedEffect effect = searchedEffects[index];
      effect.pageIndex = search.getPageIndex(index);
      if (effect.isRelease()) {
        search.prefetchHolder(index);
      } else if (effect.isAcquire() && search.isKnownFree(index, effect.second)) {
        effect.markWindowFree();
      }
    }
  }
}
