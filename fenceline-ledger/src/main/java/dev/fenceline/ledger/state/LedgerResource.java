package dev.fenceline.ledger.state;

import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** One resource's version, balance and leases, as its delivered effects determine them. */
public final class LedgerResource {
  private final String name;
  private final byte[] nameBytes;
  private final int index;
  final LeaseCalendar calendar = new LeaseCalendar();
  long version;
  long balance;
  CommitPosition lastCommit = CommitPosition.START;

  /** Whether versions before the first applied one are unknown. */
  boolean isPartial;

  LedgerResource(String name, int index) {
    this.name = name;
    this.nameBytes = name.getBytes(StandardCharsets.UTF_8);
    this.index = index;
  }

  /** Returns the state of a resource that no branch has changed. */
  public static LedgerResource createEmpty(String name) {
    return new LedgerResource(name, -1);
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

  boolean isNamedBy(EffectCursor cursor) {
    byte[] part = cursor.getPart();
    int zoneLength = cursor.getZoneLength();
    int zoneOffset = cursor.getZoneOffset();
    int nameOffset = cursor.getNameOffset();
    return nameBytes.length == zoneLength + 1 + cursor.getNameLength()
        && nameBytes[zoneLength] == '/'
        && Arrays.equals(nameBytes, 0, zoneLength, part, zoneOffset, zoneOffset + zoneLength)
        && Arrays.equals(
            nameBytes,
            zoneLength + 1,
            nameBytes.length,
            part,
            nameOffset,
            nameOffset + cursor.getNameLength());
  }

  LedgerResource createCopy() {
    LedgerResource copy = new LedgerResource(name, index);
    copy.calendar.copyFrom(calendar);
    copy.version = version;
    copy.balance = balance;
    copy.lastCommit = lastCommit;
    return copy;
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeLong(version);
    output.writeLong(balance);
    output.writeLong(lastCommit.timestamp());
    byte[] decision = lastCommit.decision().toByteArray();
    output.writeShort(decision.length);
    output.write(decision);
    calendar.writeTo(output);
  }

  void readFrom(DataInput input) throws IOException {
    version = input.readLong();
    balance = input.readLong();
    long timestamp = input.readLong();
    byte[] decision = new byte[input.readUnsignedShort()];
    input.readFully(decision);
    lastCommit = new CommitPosition(timestamp, DecisionKey.parseFrom(decision));
    calendar.readFrom(input);
  }
}
