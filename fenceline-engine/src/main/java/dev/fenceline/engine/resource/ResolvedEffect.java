package dev.fenceline.engine.resource;

import dev.fenceline.engine.calendar.Calendar;
import dev.fenceline.protocol.effect.EffectCursor;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One effect of a part, with the operands of {@link EffectCursor}. The effects of a part on one
 * resource form a chain, which its first effect stands for.
 */
public final class ResolvedEffect {
  private static final byte[] NO_PART = {};

  public int index;
  public int operation;
  public long first;
  public long second;
  public byte[] part = NO_PART;
  public int textOffset;
  public int textLength;
  public int nameHash;
  public boolean isPairStart;
  private boolean hasExpectedEnd;

  /** The cached page of the resource's calendar that most likely covers the first operand. */
  public int pageIndex;

  private char zoneOffset;
  private char zoneLength;
  private char nameOffset;
  private char nameLength;

  /** The calendar's insertion count at which no lease overlapped the window, or -1. */
  private long freeAtInsertionCount;

  /** Set by {@code PartResolver} before the effect is used. */
  @SuppressWarnings("NullAway.Init")
  public Resource resource;

  public @Nullable ResolvedEffect previous;
  public @Nullable ResolvedEffect next;

  /** For an acquire, the index of the effect of the same part that releases it, once checked. */
  int releasedAtIndex;

  /** Set when a release commits. */
  public long releasedLeaseEnd;

  /** The origin of the lease that the effect acquires or releases. Set when it commits. */
  public long leaseOrigin;

  /** Overwrites this object with the effect at the cursor, which is not yet bound. */
  public void readEffect(EffectCursor cursor) {
    index = cursor.getIndex();
    operation = cursor.getOperation();
    isPairStart = cursor.isPairStart();
    hasExpectedEnd = cursor.hasExpectedEnd();
    first = cursor.getFirstOperand();
    second = cursor.getSecondOperand();
    part = cursor.getPart();
    textOffset = cursor.getTextOffset();
    textLength = cursor.getTextLength();
    nameHash = (int) cursor.getResourceHash();
    zoneOffset = (char) cursor.getZoneOffset();
    zoneLength = (char) cursor.getZoneLength();
    nameOffset = (char) cursor.getNameOffset();
    nameLength = (char) cursor.getNameLength();
    pageIndex = 0;
    freeAtInsertionCount = -1;
    releasedAtIndex = Integer.MAX_VALUE;
    previous = null;
    next = null;
  }

  public String getZone() {
    return new String(part, zoneOffset, zoneLength, StandardCharsets.UTF_8);
  }

  public String getResourceName() {
    return getZone() + "/" + new String(part, nameOffset, nameLength, StandardCharsets.UTF_8);
  }

  /** Stores the words of the name in the resource, so that a lookup need not read its array. */
  public void indexName(Resource named) {
    named.nameHash = nameHash;
    named.segmentLengths = getSegmentLengths();
    named.zoneHead = EffectCursor.readHeadWord(part, zoneOffset, zoneLength);
    named.zoneTail = EffectCursor.readTailWord(part, zoneOffset, zoneLength);
    named.nameHead = EffectCursor.readHeadWord(part, nameOffset, nameLength);
    named.nameTail = EffectCursor.readTailWord(part, nameOffset, nameLength);
  }

  /** Like {@link #namesResource}, for a resource that has passed {@link #indexName}. */
  public boolean namesIndexedResource(Resource candidate) {
    long difference =
        (candidate.segmentLengths ^ getSegmentLengths())
            | (candidate.zoneHead ^ EffectCursor.readHeadWord(part, zoneOffset, zoneLength))
            | (candidate.zoneTail ^ EffectCursor.readTailWord(part, zoneOffset, zoneLength))
            | (candidate.nameHead ^ EffectCursor.readHeadWord(part, nameOffset, nameLength))
            | (candidate.nameTail ^ EffectCursor.readTailWord(part, nameOffset, nameLength));
    return difference == 0
        && (Math.max(zoneLength, nameLength) <= EffectCursor.MAX_INLINE_BYTES
            || namesResource(candidate));
  }

  private int getSegmentLengths() {
    return zoneLength << Character.SIZE | nameLength;
  }

  public void markWindowFree() {
    freeAtInsertionCount = Objects.requireNonNull(resource.calendar).getInsertionCount();
  }

  /** Returns true only if no lease of the resource's {@code calendar} overlaps the window. */
  public boolean isWindowKnownFree(Calendar calendar) {
    return freeAtInsertionCount == calendar.getInsertionCount();
  }

  public boolean namesResource(Resource candidate) {
    byte[] name = candidate.name;
    return name.length == zoneLength + 1 + nameLength
        && name[zoneLength] == '/'
        && Arrays.equals(name, 0, zoneLength, part, zoneOffset, zoneOffset + zoneLength)
        && Arrays.equals(
            name, zoneLength + 1, name.length, part, nameOffset, nameOffset + nameLength);
  }

  public boolean isChainStart() {
    return previous == null;
  }

  public boolean isAcquire() {
    return operation == EffectCursor.ACQUIRE_LEASE;
  }

  public boolean isRelease() {
    return operation == EffectCursor.RELEASE_LEASE;
  }

  boolean changesBlockedWindows() {
    return operation == EffectCursor.BLOCK_RESOURCE || operation == EffectCursor.UNBLOCK_RESOURCE;
  }

  /** Returns whether the effect has an origin. A blocked window counts as a lease here. */
  boolean isLeaseEffect() {
    return isLeaseEffect(operation);
  }

  public static boolean isLeaseEffect(int operation) {
    return operation == EffectCursor.ACQUIRE_LEASE
        || operation == EffectCursor.RELEASE_LEASE
        || operation >= EffectCursor.BLOCK_RESOURCE;
  }

  public boolean isWrite() {
    return operation != EffectCursor.EXPECT_VERSION;
  }

  /** Returns whether this effect or a later one of its chain is a write. */
  public boolean hasWriteInChain() {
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

  /** Returns whether this effect acquires the lease that {@code release} names. */
  boolean acquiresLease(ResolvedEffect release) {
    return isAcquire()
        && first == release.first
        && release.acceptsEnd(second)
        && hasSameText(release);
  }

  private boolean acceptsEnd(long end) {
    return !hasExpectedEnd || end == second;
  }

  private boolean hasSameText(ResolvedEffect other) {
    return Arrays.equals(
        part,
        textOffset,
        textOffset + textLength,
        other.part,
        other.textOffset,
        other.textOffset + other.textLength);
  }

  public String getText() {
    return new String(part, textOffset, textLength, StandardCharsets.UTF_8);
  }

  /** Moves the cursor to the lease that this release names, and returns whether it exists. */
  public boolean seekReleasedLease(Calendar calendar) {
    calendar.suggestPage(pageIndex);
    return calendar.seekLease(first)
        && calendar.getStart() == first
        && acceptsEnd(calendar.getEnd())
        && calendar.hasHolder(part, textOffset, textLength);
  }
}
