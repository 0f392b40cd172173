package dev.fenceline.ledger.state;

import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.Applied;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads the memory that the next branches need into the CPU's cache, and changes nothing. An effect
 * follows a chain of cache misses. Each loop here takes one step for all effects, so that the
 * processor overlaps their misses. See journal/external-service.md.
 */
final class LeasePrefetcher {
  private static final int CAPACITY = 256;

  private final int[] slots = new int[CAPACITY];
  private final long[] starts = new long[CAPACITY];
  private final boolean[] isLease = new boolean[CAPACITY];
  private final @Nullable LeaseCalendar[] calendars = new LeaseCalendar[CAPACITY];
  private final @Nullable LeaseChunk[] chunks = new LeaseChunk[CAPACITY];

  /** Receives the loaded values, so that the compiler keeps the loads. */
  long checksum;

  /** {@code resources} is indexed by the low bits of the resource hash. */
  void prefetchBranches(List<Applied> branches, @Nullable LedgerResource[] resources) {
    int count = listEffects(branches, resources.length - 1);
    long sum = 0;
    for (int index = 0; index < count; index++) {
      LedgerResource resource = resources[slots[index]];
      sum += resource == null ? 0 : resource.prefetchFields();
      calendars[index] = resource == null || !isLease[index] ? null : resource.calendar;
    }
    for (int index = 0; index < count; index++) {
      LeaseCalendar calendar = calendars[index];
      sum += calendar == null ? 0 : calendar.prefetchIndex();
    }
    for (int index = 0; index < count; index++) {
      LeaseCalendar calendar = calendars[index];
      chunks[index] = calendar == null ? null : calendar.findChunk(starts[index]);
    }
    for (int index = 0; index < count; index++) {
      LeaseChunk chunk = chunks[index];
      sum += chunk == null ? 0 : chunk.getFreeBytes();
    }
    for (int index = 0; index < count; index++) {
      LeaseChunk chunk = chunks[index];
      sum += chunk == null ? 0 : chunk.prefetchEntries();
    }
    checksum += sum;
  }

  private int listEffects(List<Applied> branches, int slotMask) {
    int count = 0;
    try {
      for (Applied branch : branches) {
        EffectCursor cursor = new EffectCursor(branch.getPart().toByteArray());
        for (; count < CAPACITY && cursor.advance(); count++) {
          slots[count] = (int) cursor.getResourceHash() & slotMask;
          starts[count] = cursor.getFirstOperand();
          isLease[count] =
              cursor.getOperation() == EffectCursor.ACQUIRE_LEASE
                  || cursor.getOperation() == EffectCursor.RELEASE_LEASE;
        }
      }
    } catch (IllegalArgumentException _) {
      // Applying the malformed part reports it.
    }
    return count;
  }
}
