package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.EpochReport;

/** The order of certified blocks: by epoch, then by sequence. */
record Rank(long epoch, long sequence) implements Comparable<Rank> {
  static final Rank GENESIS = new Rank(0, 0);

  static Rank fromBlockId(BlockId id) {
    return new Rank(id.getEpoch(), id.getSequence());
  }

  static Rank fromReport(EpochReport report) {
    return new Rank(report.getCertifiedEpoch(), report.getCertifiedSequence());
  }

  BlockId toBlockId(ByteString hash) {
    return BlockId.newBuilder().setEpoch(epoch).setSequence(sequence).setHash(hash).build();
  }

  boolean isAbove(Rank other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(Rank other) {
    return epoch != other.epoch
        ? Long.compare(epoch, other.epoch)
        : Long.compare(sequence, other.sequence);
  }
}
