package dev.fenceline.ledger.state;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.BlockedWindow;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One resource's version, balance and leases, as its delivered effects determine them. */
public final class LedgerResource {
  /** Set in a stored version if blocked windows follow it, which needs protocol version 4. */
  private static final long HAS_BLOCKED_WINDOWS = Long.MIN_VALUE;

  /** Set in a stored version if {@link #importNumber} follows it. */
  private static final long HAS_IMPORT_NUMBER = 1L << 62;

  private static final Comparator<BlockedWindow> WINDOW_ORDER =
      Comparator.comparingLong(BlockedWindow::getStart).thenComparingLong(BlockedWindow::getEnd);

  private final String name;
  private final int index;
  final LeaseCalendar calendar;
  long version;
  long balance;

  /** The last import of a zone that has named the resource, or 0. */
  int importNumber;

  /** Immutable, so that a copy shares it. Ordered by start and then by end. */
  private List<BlockedWindow> blockedWindows = List.of();

  /** Counts the blocked windows while the resource is in its heap. */
  @Nullable ResourceMap owner;

  private CommitPosition lastCommit = CommitPosition.START;

  /** That of {@code lastCommit}, which is rarely in the CPU's cache. */
  private long lastTimestamp;

  private int zoneLength;
  private int nameLength;
  private long zoneHead;
  private long zoneTail;
  private long nameHead;
  private long nameTail;

  /** Whether versions before the first applied one are unknown. */
  boolean isPartial;

  /** Whether an effect has changed it since it was last a candidate for eviction. */
  boolean isReferenced;

  /** Selects its slot in the cache of its {@link ResourceTable}. */
  int nameHash;

  LedgerResource(String name, int index, @Nullable LeaseCache cache) {
    this.name = name;
    this.index = index;
    this.calendar = new LeaseCalendar(cache, index);
  }

  /** Returns the state of a resource that no branch has changed. */
  public static LedgerResource createEmpty(String name) {
    return new LedgerResource(name, -1, null);
  }

  public String getName() {
    return name;
  }

  /** Returns the number of resources that its table had before it. */
  public int getIndex() {
    return index;
  }

  public long getVersion() {
    return version;
  }

  public CommitPosition getLastCommit() {
    return lastCommit;
  }

  public boolean isPartial() {
    return isPartial;
  }

  public ResourceAnswer answerQuery(ResourceQuery query) {
    int limit = query.getLeaseLimit();
    List<LeaseRecord> leases = calendar.listLeases(query.getFrom(), query.getTo(), limit + 1);
    return ResourceAnswer.newBuilder()
        .setVersion(version)
        .setBalance(balance)
        .addAllLeases(leases.subList(0, Math.min(limit, leases.size())))
        .setHasMoreLeases(leases.size() > limit)
        .addAllBlockedWindows(listBlockedWindows(query.getFrom(), query.getTo()))
        .build();
  }

  /** Lists the blocked windows that overlap {@code [from, to)}. */
  List<BlockedWindow> listBlockedWindows(long from, long to) {
    return blockedWindows.isEmpty()
        ? blockedWindows
        : blockedWindows.stream()
            .filter(window -> Math.max(from, window.getStart()) < Math.min(to, window.getEnd()))
            .toList();
  }

  /** Adds or removes a blocked window, and returns whether that has changed anything. */
  boolean setBlocked(long start, long end, boolean isBlocked) {
    BlockedWindow window = BlockedWindow.newBuilder().setStart(start).setEnd(end).build();
    int index = Collections.binarySearch(blockedWindows, window, WINDOW_ORDER);
    if (isBlocked == (index >= 0)) {
      return false;
    }
    List<BlockedWindow> windows = new ArrayList<>(blockedWindows);
    if (isBlocked) {
      windows.add(-index - 1, window);
    } else {
      windows.remove(index);
    }
    setBlockedWindows(List.copyOf(windows));
    return true;
  }

  void clearBlockedWindows() {
    setBlockedWindows(List.of());
  }

  int getBlockedWindowCount() {
    return blockedWindows.size();
  }

  private void setBlockedWindows(List<BlockedWindow> windows) {
    if (owner != null) {
      owner.addHeapWindows(windows.size() - blockedWindows.size());
    }
    blockedWindows = windows;
  }

  /** Removes the leases that overlap {@code [from, to)}. */
  void removeLeases(long from, long to) {
    for (List<LeaseRecord> leases = calendar.listLeases(from, to, Limits.MAX_PAGE_SIZE);
        !leases.isEmpty();
        leases = calendar.listLeases(from, to, Limits.MAX_PAGE_SIZE)) {
      for (LeaseRecord lease : leases) {
        byte[] holder = lease.getHolderBytes().toByteArray();
        if (!calendar.removeLease(lease.getStart(), holder, 0, holder.length)) {
          throw new IllegalStateException(
              "cannot remove the listed lease at start=" + lease.getStart());
        }
      }
    }
  }

  /** Remembers the words that identify a short zone and name, so that a look-up reads no array. */
  void setNameWords(EffectCursor cursor) {
    byte[] part = cursor.getPart();
    zoneLength = cursor.getZoneLength();
    nameLength = cursor.getNameLength();
    zoneHead = EffectCursor.readHeadWord(part, cursor.getZoneOffset(), zoneLength);
    zoneTail = EffectCursor.readTailWord(part, cursor.getZoneOffset(), zoneLength);
    nameHead = EffectCursor.readHeadWord(part, cursor.getNameOffset(), nameLength);
    nameTail = EffectCursor.readTailWord(part, cursor.getNameOffset(), nameLength);
  }

  /** Requires {@link #setNameWords}. */
  boolean isNamedBy(EffectCursor cursor) {
    byte[] part = cursor.getPart();
    return zoneLength == cursor.getZoneLength()
        && nameLength == cursor.getNameLength()
        && zoneHead == EffectCursor.readHeadWord(part, cursor.getZoneOffset(), zoneLength)
        && zoneTail == EffectCursor.readTailWord(part, cursor.getZoneOffset(), zoneLength)
        && nameHead == EffectCursor.readHeadWord(part, cursor.getNameOffset(), nameLength)
        && nameTail == EffectCursor.readTailWord(part, cursor.getNameOffset(), nameLength)
        && (Math.max(zoneLength, nameLength) <= EffectCursor.MAX_INLINE_BYTES
            || name.equals(cursor.getResource()));
  }

  /** Reads both ends of the object. */
  long prefetchFields() {
    return version + nameTail;
  }

  boolean isLastCommitBefore(CommitPosition commit) {
    return lastTimestamp < commit.timestamp() || lastCommit.compareTo(commit) < 0;
  }

  void setLastCommit(CommitPosition commit) {
    lastCommit = commit;
    lastTimestamp = commit.timestamp();
  }

  LedgerResource createCopy() {
    LedgerResource copy = new LedgerResource(name, index, null);
    copy.calendar.copyFrom(calendar);
    copy.version = version;
    copy.balance = balance;
    copy.importNumber = importNumber;
    copy.blockedWindows = blockedWindows;
    copy.setLastCommit(lastCommit);
    return copy;
  }

  /** Writes the resource as a snapshot holds it. {@code view} has its chunks on disk, if any. */
  void writeTo(DataOutput output, SpilledResources.@Nullable View view) throws IOException {
    output.writeUTF(name);
    writeHeader(output);
    calendar.writeTo(output, view);
  }

  /** Writes everything but the name, the index and the calendar. */
  void writeHeader(DataOutput output) throws IOException {
    output.writeLong(
        version
            | (blockedWindows.isEmpty() ? 0 : HAS_BLOCKED_WINDOWS)
            | (importNumber == 0 ? 0 : HAS_IMPORT_NUMBER));
    if (importNumber != 0) {
      output.writeInt(importNumber);
    }
    if (!blockedWindows.isEmpty()) {
      output.writeShort(blockedWindows.size());
      for (BlockedWindow window : blockedWindows) {
        output.writeLong(window.getStart());
        output.writeLong(window.getEnd());
      }
    }
    output.writeLong(balance);
    output.writeLong(lastCommit.timestamp());
    byte[] decision = lastCommit.decision().toByteArray();
    output.writeShort(decision.length);
    output.write(decision);
  }

  void readHeader(DataInput input) throws IOException {
    long storedVersion = input.readLong();
    version = storedVersion & ~(HAS_BLOCKED_WINDOWS | HAS_IMPORT_NUMBER);
    importNumber = (storedVersion & HAS_IMPORT_NUMBER) == 0 ? 0 : input.readInt();
    List<BlockedWindow> windows = new ArrayList<>();
    for (int count = (storedVersion & HAS_BLOCKED_WINDOWS) == 0 ? 0 : input.readUnsignedShort();
        count > 0;
        count--) {
      windows.add(
          BlockedWindow.newBuilder().setStart(input.readLong()).setEnd(input.readLong()).build());
    }
    blockedWindows = List.copyOf(windows);
    balance = input.readLong();
    long timestamp = input.readLong();
    byte[] decision = new byte[input.readUnsignedShort()];
    input.readFully(decision);
    setLastCommit(new CommitPosition(timestamp, DecisionKey.parseFrom(decision)));
  }
}
