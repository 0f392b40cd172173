package dev.fenceline.engine.provisional;

import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.effect.PartRecords;
import dev.fenceline.protocol.wire.HotResource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Provisional effects per resource, counted by hash, so a collision overestimates. */
final class HoldCounts {
  private static final int HOT_HOLD_COUNT = 8;

  private final int[] counts;
  private final @Nullable String[] hotNames;

  /** The slots that have a name. It is far smaller than the names, so it stays in the cache. */
  private final BitSet namedSlots;

  /** {@code slotCount} is a power of two, at most 65,536. */
  HoldCounts(int slotCount) {
    counts = new int[slotCount];
    hotNames = new String[slotCount];
    namedSlots = new BitSet(slotCount);
  }

  /** Returns the holds on a part's slots. */
  int countHolds(PartRecords records, int index) {
    long total = 0;
    for (int effectIndex = records.getEffectCount(index) - 1; effectIndex >= 0; effectIndex--) {
      total += counts[getSlot(records.getResourceHash(index, effectIndex))];
    }
    return (int) Math.min(total, Integer.MAX_VALUE);
  }

  /** Adds a part's holds, and records the name of each resource that becomes hot. */
  void addHolds(PartRecords records, int index) {
    for (int effectIndex = records.getEffectCount(index) - 1; effectIndex >= 0; effectIndex--) {
      int slot = getSlot(records.getResourceHash(index, effectIndex));
      if (++counts[slot] >= HOT_HOLD_COUNT && !namedSlots.get(slot)) {
        hotNames[slot] = readResourceName(records.copyPart(index), effectIndex, slot);
        namedSlots.set(slot);
      }
    }
  }

  void removeHold(char resourceHash) {
    counts[getSlot(resourceHash)]--;
  }

  void removeUnusedNames() {
    for (int slot = namedSlots.nextSetBit(0); slot >= 0; slot = namedSlots.nextSetBit(slot + 1)) {
      if (counts[slot] == 0) {
        hotNames[slot] = null;
        namedSlots.clear(slot);
      }
    }
  }

  List<HotResource> listHotResources(int limit) {
    List<HotResource> resources = new ArrayList<>();
    for (int slot = 0; slot < hotNames.length; slot++) {
      String name = hotNames[slot];
      if (name != null && counts[slot] >= HOT_HOLD_COUNT) {
        resources.add(
            HotResource.newBuilder()
                .setResource(name)
                .setProvisionalHoldCount(counts[slot])
                .build());
      }
    }
    resources.sort(Comparator.comparingInt(HotResource::getProvisionalHoldCount).reversed());
    return resources.subList(0, Math.min(limit, resources.size()));
  }

  /** Returns null if the part is invalid, or its sender has misreported the effect's hash. */
  private @Nullable String readResourceName(byte[] part, int effectIndex, int slot) {
    try {
      for (EffectCursor cursor = new EffectCursor(part); cursor.advance(); ) {
        if (cursor.getIndex() == effectIndex && getSlot((char) cursor.getResourceHash()) == slot) {
          return PartCodec.decodeEffect(cursor).resource();
        }
      }
      return null;
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  private int getSlot(char resourceHash) {
    return resourceHash & (counts.length - 1);
  }
}
