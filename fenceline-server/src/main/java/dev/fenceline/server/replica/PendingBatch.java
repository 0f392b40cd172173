package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A verified batch that this replica has not yet seen committed. */
final class PendingBatch {
  final ParsedBatch batch;

  /** The principal that brought it: its sender, or the follower that forwarded it. */
  final Principal source;

  /** The principals whose queues hold it now: {@link #source}, and followers that time it. */
  final List<Principal> queuedSources = new ArrayList<>(1);

  final long arrivalNanos;

  /** The number of its requests whose proofs every replica verifies outside the block's budget. */
  final int proofCount;

  /** The parts that arrived with the batch, by digest. */
  final Map<ByteString, byte[]> suppliedParts;

  /** The connections that await its results. */
  final List<Connection> waiters = new ArrayList<>(1);

  /** The parts that a block of the current epoch needs for it. */
  List<byte[]> parts = List.of();

  /** Its size in a block, with {@link #parts}. */
  int blockByteCount;

  /** Its size in memory. */
  int byteCount;

  /** Whether it waits for a block that another batch starts. */
  boolean isLingering;

  boolean isUrgent;
  RequestForwarder.@Nullable Forwarding forwarding;

  /** The committed sequence when it arrived. */
  long arrivalSequence;

  /** The sequence of a valid proposal of the current epoch that holds it, or 0. */
  long proposedSequence;

  boolean isFromEarlierEpoch;

  PendingBatch(
      ParsedBatch batch,
      Principal source,
      long arrivalNanos,
      Map<ByteString, byte[]> suppliedParts) {
    this.batch = batch;
    this.source = source;
    this.arrivalNanos = arrivalNanos;
    this.suppliedParts = suppliedParts;
    this.proofCount = countProofs(batch);
  }

  private static int countProofs(ParsedBatch batch) {
    int count = 0;
    for (ParsedBatch.ParsedRequest parsed : batch.requests()) {
      if (parsed.getKind() == Request.KindCase.CERTIFIED_RESULTS
          || parsed.getKind() == Request.KindCase.REPORT_WATERMARK) {
        count++;
      }
    }
    return count;
  }

  /**
   * An ordered read may need history that no quorum has, and would then depose every leader. So it
   * lasts two epochs unless its sender repeats it. A forwarded copy lasts one, or it would
   * circulate.
   */
  boolean expiresWithEpoch() {
    return (isFromEarlierEpoch || !source.equals(batch.sender()))
        && batch.requests().stream().anyMatch(parsed -> parsed.getKind() == Request.KindCase.READ);
  }
}
