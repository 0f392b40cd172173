package dev.fenceline.engine;

import dev.fenceline.engine.calendar.Calendar;
import dev.fenceline.protocol.effect.EffectCursor;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One effect of a part, with the operands of {@link EffectCursor}. The effects of a part on one
 * resource form a chain, which its first effect stands for.
 */
final class ResolvedEffect {

  final int index;
  final int operation;
  final long first;
  final long second;
  final byte[] part;
  final int textOffset;
  final int textLength;
  final long nameHash;
  private final int zoneOffset;
  private final int zoneLength;
  private final int nameOffset;
  private final int nameLength;

  /** Set by {@link ResourceTable} before the effect is used. */
  @SuppressWarnings("NullAway.Init")
  Resource resource;

  @Nullable ResolvedEffect previous;
  @Nullable ResolvedEffect next;

  /** For an acquire, the index of the effect of the same part that releases it, once checked. */
  int releasedAtIndex = Integer.MAX_VALUE;

  /** Set when a release commits. */
  long releasedLeaseEnd;

  ResolvedEffect(EffectCursor cursor) {
    this.index = cursor.getIndex();
    this.operation = cursor.getOperation();
    this.first = cursor.getFirstOperand();
    this.second = cursor.getSecondOperand();
    this.part = cursor.getPart();
    this.textOffset = cursor.getTextOffset();
    this.textLength = cursor.getTextLength();
    this.nameHash = cursor.getResourceHash();
    this.zoneOffset = cursor.getZoneOffset();
    this.zoneLength = cursor.getZoneLength();
    this.nameOffset = cursor.getNameOffset();
    this.nameLength = cursor.getNameLength();
  }

  String getZone() {
    return new String(part, zoneOffset, zoneLength, StandardCharsets.UTF_8);
  }

  String getResourceName() {
    return getZone() + "/" + new String(part, nameOffset, nameLength, StandardCharsets.UTF_8);
  }

  boolean namesResource(Resource candidate) {
    byte[] name = candidate.name;
    return name.length == zoneLength + 1 + nameLength
        && name[zoneLength] == '/'
        && Arrays.equals(name, 0, zoneLength, part, zoneOffset, zoneOffset + zoneLength)
        && Arrays.equals(
            name, zoneLength + 1, name.length, part, nameOffset, nameOffset + nameLength);
  }

  boolean isChainStart() {
    return previous == null;
  }

  boolean isAcquire() {
    return operation == EffectCursor.ACQUIRE_LEASE;
  }

  boolean isRelease() {
    return operation == EffectCursor.RELEASE_LEASE;
  }

  boolean isWrite() {
    return operation != EffectCursor.EXPECT_VERSION;
  }

  /** Returns whether this effect or a later one of its chain is a write. */
  boolean hasWriteInChain() {
    for (ResolvedEffect effect = this; effect != null; effect = effect.next) {
      if (effect.isWrite()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether both effects acquire leases, and their windows overlap. */
  boolean overlapsAcquire(ResolvedEffect other) {
    return isAcquire() && other.isAcquire() && first < other.second && other.first < second;
  }

  boolean hasSameText(ResolvedEffect other) {
    return Arrays.equals(
        part,
        textOffset,
        textOffset + textLength,
        other.part,
        other.textOffset,
        other.textOffset + other.textLength);
  }

  String getText() {
    return new String(part, textOffset, textLength, StandardCharsets.UTF_8);
  }

  /** Moves the cursor to the lease that this release names, and returns whether it exists. */
  boolean seekReleasedLease(Calendar calendar) {
    return calendar.seekLease(first)
        && calendar.getStart() == first
        && calendar.hasHolder(part, textOffset, textLength);
  }
}
