package dev.fenceline.ledger.state;

import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One resource's version, balance and leases, as its delivered effects determine them. */
public final class LedgerResource {
  private final String name;
  private final int index;
  final LeaseCalendar calendar;
  long version;
  long balance;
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
        .build();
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
    output.writeLong(version);
    output.writeLong(balance);
    output.writeLong(lastCommit.timestamp());
    byte[] decision = lastCommit.decision().toByteArray();
    output.writeShort(decision.length);
    output.write(decision);
  }

  void readHeader(DataInput input) throws IOException {
    version = input.readLong();
    balance = input.readLong();
    long timestamp = input.readLong();
    byte[] decision = new byte[input.readUnsignedShort()];
    input.readFully(decision);
    setLastCommit(new CommitPosition(timestamp, DecisionKey.parseFrom(decision)));
  }
}
