package dev.fenceline.consensus;

import dev.fenceline.protocol.Limits;

/**
 * Limits on the blocks that a replica holds in memory, in serialized bytes with attachments. Each
 * is checked before a block is added, so one block of any legal size always fits.
 */
public final class BlockLimits {
  /** With this much uncommitted, no block but an epoch's first is proposed or accepted. */
  static final int UNCOMMITTED_BYTES = 8 << 20;

  /** Proposals that wait for their parent, their attachments or a commit. */
  static final int PENDING_BYTES = UNCOMMITTED_BYTES + Limits.MAX_BLOCK_BYTES;

  /** A page ends with the block that reaches this size. */
  static final int PAGE_BYTES = 2 << 20;

  /** With this much uncommitted, a fetched page must commit, unless 4 peers have none that does. */
  static final int FETCHED_BYTES = UNCOMMITTED_BYTES + Limits.MAX_BLOCK_BYTES;

  /**
   * The most that faulty peers can make a replica hold: pending proposals, fetched blocks, the page
   * that passes their limit, and the page that commits them. Each consecutive epoch without a
   * commit can add its first block.
   */
  public static final int MAX_HELD_BYTES =
      PENDING_BYTES + FETCHED_BYTES + 2 * (PAGE_BYTES + Limits.MAX_BLOCK_BYTES);

  private BlockLimits() {}
}
