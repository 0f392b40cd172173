package dev.fenceline.client.stream;

import dev.fenceline.protocol.wire.Refusal;
import java.util.List;

/** Receives one group's stream, on the scheduler's thread. */
public interface StreamListener {
  /** Delivers the next blocks, in order and once each. {@code position} names the last of them. */
  void onBlocks(List<StreamBlock> blocks, StreamPosition position);

  /**
   * Reports that 3 replicas refuse the stream for a reason that a retry does not remove. The stream
   * keeps retrying until it is closed.
   *
   * @param prunedSequence if the position is past retention, a sequence that is pruned, otherwise 0
   */
  default void onRefusal(Refusal refusal, long prunedSequence) {}

  /** Reports a sequence at or above every block that had a certificate when the poll began. */
  default void onHead(long headSequence) {}

  /** Reports that the group has forked. The stream is closed and delivers nothing more. */
  default void onFork(String description) {}
}
