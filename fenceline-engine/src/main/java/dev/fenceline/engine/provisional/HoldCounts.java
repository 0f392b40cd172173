package dev.fenceline.engine.provisional;

import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.HotResource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Provisional effects per resource, counted by hash, so a collision overestimates. Each slot has
 * one counter per generation, in one cache line; a generation expires without visiting its entries.
 */
final class HoldCounts {
  static final int GENERATION_COUNT = 8;

  private static final int HOT_HOLD_COUNT = 8;

  private final int[] counts;
  private final @Nullable String[] hotNames;

  /** {@code slotCount} is a power of two, at most 65,536. */
  HoldCounts(int slotCount) {
    counts = new int[slotCount * GENERATION_COUNT];
    hotNames = new String[slotCount];
  }

  /** Returns the slot of each effect of a well-formed part. */
  int[] listSlots(byte[] part) {
    int[] slots = new int[24];
    EffectCursor cursor = new EffectCursor(part);
    int effectCount = 0;
    while (cursor.advance()) {
      if (effectCount == slots.length) {
        slots = Arrays.copyOf(slots, effectCount * 2);
      }
      slots[effectCount++] = (int) cursor.getResourceHash() & (hotNames.length - 1);
    }
    return Arrays.copyOf(slots, effectCount);
  }

  /** Returns the holds on a part's slots, and records the names of the hot ones. */
  int countHolds(byte[] part, int[] slots) {
    long total = 0;
    for (int index = 0; index < slots.length; index++) {
      int count = sumSlot(slots[index]);
      total += count;
      if (count >= HOT_HOLD_COUNT && hotNames[slots[index]] == null) {
        hotNames[slots[index]] = PartCodec.decodePart(part).get(index).resource();
      }
    }
    return (int) Math.min(total, Integer.MAX_VALUE);
  }

  void addHolds(int[] slots, long generation, int delta) {
    int column = Math.floorMod(generation, GENERATION_COUNT);
    for (int slot : slots) {
      counts[slot * GENERATION_COUNT + column] += delta;
    }
  }

  void clearGeneration(long generation) {
    int column = Math.floorMod(generation, GENERATION_COUNT);
    for (int slot = 0; slot < hotNames.length; slot++) {
      counts[slot * GENERATION_COUNT + column] = 0;
      if (hotNames[slot] != null && sumSlot(slot) == 0) {
        hotNames[slot] = null;
      }
    }
  }

  List<HotResource> listHotResources(int limit) {
    List<HotResource> resources = new ArrayList<>();
    for (int slot = 0; slot < hotNames.length; slot++) {
      String name = hotNames[slot];
      if (name != null && sumSlot(slot) >= HOT_HOLD_COUNT) {
        resources.add(
            HotResource.newBuilder()
                .setResource(name)
                .setProvisionalHoldCount(sumSlot(slot))
                .build());
      }
    }
    resources.sort(Comparator.comparingInt(HotResource::getProvisionalHoldCount).reversed());
    return resources.subList(0, Math.min(limit, resources.size()));
  }

  private int sumSlot(int slot) {
    int sum = 0;
    for (int column = 0; column < GENERATION_COUNT; column++) {
      sum += counts[slot * GENERATION_COUNT + column];
    }
    return sum;
  }
}
