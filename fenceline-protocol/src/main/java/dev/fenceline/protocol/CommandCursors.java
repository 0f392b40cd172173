package dev.fenceline.protocol;

/** The cursors of failover.proto, which order the commands of a group's stream. */
public final class CommandCursors {
  /** The shared consumer of a group's ledger shards. It is no member's index. */
  public static final int LEDGER_CONSUMER = 1 << 20;

  private static final int INDEX_BITS = 22;

  private CommandCursors() {}

  /** Returns the cursor of the command with {@code commandIndex} among those of a block. */
  public static long createCursor(long sequence, int commandIndex) {
    return sequence << INDEX_BITS | commandIndex;
  }

  /** Returns the cursor that covers every command through the block {@code sequence}. */
  public static long createBlockEnd(long sequence) {
    return createCursor(sequence + 1, 0) - 1;
  }

  /** Returns the last block that {@code cursor} covers at least in part. */
  public static long getSequence(long cursor) {
    return cursor >> INDEX_BITS;
  }

  /** Returns the last block that {@code cursor} covers completely. */
  public static long getCoveredSequence(long cursor) {
    return Math.max(0, ((cursor + 1) >> INDEX_BITS) - 1);
  }
}
