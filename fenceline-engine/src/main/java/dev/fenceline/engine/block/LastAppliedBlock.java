package dev.fenceline.engine.block;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Result;

/** Finds the last committed block that made an effect visible, also among the stored blocks. */
public final class LastAppliedBlock {
  // These bound the time that one search takes on the event loop.
  private static final int MAX_SEARCH_BLOCKS = 256;
  private static final int MAX_SEARCH_BYTES = 1 << 20;

  private final StateReader store;
  private long appliedSequence;

  /** The highest stored block that this process has neither executed nor read. */
  private long unreadSequence;

  /** Starts from the checkpoint at {@code storedSequence}. */
  public LastAppliedBlock(StateReader store, long storedSequence) {
    this.store = store;
    unreadSequence = storedSequence;
  }

  public void recordBlock(long sequence, BlockResults block) {
    // Applied results follow the replies.
    for (int index = block.getResultsCount() - 1; index >= 0; index--) {
      if (Results.getKind(block.getResults(index)) == Result.KindCase.APPLIED) {
        appliedSequence = sequence;
        return;
      }
    }
  }

  /** Returns 0 until it has found such a block. Each call continues the search. */
  public long findSequence() {
    long endSequence = unreadSequence - MAX_SEARCH_BLOCKS;
    long byteCount = 0;
    while (unreadSequence > Math.max(appliedSequence, endSequence)
        && byteCount < MAX_SEARCH_BYTES) {
      byte[] row =
          store.get(StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, unreadSequence));
      if (row == null) {
        // The block is pruned, or the backfill has yet to fetch it.
        break;
      }
      byteCount += row.length;
      recordBlock(unreadSequence--, KeySpace.parseRow(BlockResults.parser(), row));
    }
    return appliedSequence;
  }
}
