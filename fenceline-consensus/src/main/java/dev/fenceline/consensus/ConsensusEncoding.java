package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.EpochReport;
import java.nio.ByteBuffer;

/** The bytes that consensus hashes and signs. Integers are big-endian. */
public final class ConsensusEncoding {
  private ConsensusEncoding() {}

  public static ByteString computeBlockDigest(ByteString serializedBlock) {
    return Digests.computeDigest(Digests.Domain.BLOCK, serializedBlock);
  }

  /**
   * Returns a block's hash. It is a function of the digest, so that a list of digests links a block
   * to a certified descendant without the blocks between them.
   */
  public static ByteString computeBlockHash(ByteString parentHash, ByteString blockDigest) {
    return Digests.computeDigest(Digests.Domain.BLOCK, parentHash.concat(blockDigest));
  }

  public static ByteString encodePrepareVote(int group, BlockId block) {
    ByteBuffer buffer = startStatement(group, block.getEpoch(), 8 + block.getHash().size());
    block.getHash().copyTo(buffer.putLong(block.getSequence()));
    return UnsafeByteOperations.unsafeWrap(buffer.flip());
  }

  /** Encodes a suspect that names {@code epoch + 1}. */
  public static ByteString encodeSuspect(int group, long epoch) {
    return encodeSuspect(group, epoch, 0);
  }

  /** Omits the target for a {@code skipCount} of 0, as do the proofs that release 0.1.0 logged. */
  public static ByteString encodeSuspect(int group, long epoch, int skipCount) {
    ByteBuffer buffer = startStatement(group, epoch, 8);
    if (skipCount != 0) {
      buffer.putLong(epoch + 1 + skipCount);
    }
    return UnsafeByteOperations.unsafeWrap(buffer.flip());
  }

  /** Encodes the rank in {@code report} as a report for the start of {@code epoch}. */
  public static ByteString encodeReport(int group, long epoch, EpochReport report) {
    ByteBuffer buffer = startStatement(group, epoch, 16);
    buffer.putLong(report.getCertifiedEpoch()).putLong(report.getCertifiedSequence());
    return UnsafeByteOperations.unsafeWrap(buffer.flip());
  }

  /** Returns the epoch of a prepare vote, a suspect or a report. */
  public static long decodeEpoch(ByteString statement) {
    return statement.substring(Integer.BYTES).asReadOnlyByteBuffer().getLong();
  }

  private static ByteBuffer startStatement(int group, long epoch, int remainingByteCount) {
    return ByteBuffer.allocate(12 + remainingByteCount).putInt(group).putLong(epoch);
  }
}
