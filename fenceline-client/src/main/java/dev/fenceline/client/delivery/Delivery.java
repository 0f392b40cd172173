package dev.fenceline.client.delivery;

import java.util.List;

/**
 * Consecutive certified blocks of one group. Save their effects and {@code position} atomically.
 *
 * @param position the position after the last block
 */
public record Delivery(List<DeliveredBlock> blocks, Position position) {
  /** Decodes the branches of all blocks, in order. There may be none. */
  public List<DeliveredBranch> listBranches() {
    return blocks.stream().flatMap(block -> block.listBranches().stream()).toList();
  }

  /** Decodes the steps of zone moves in all blocks, in order. */
  public List<ZoneMoveEvent> listZoneMoves() {
    return blocks.stream().flatMap(block -> block.listZoneMoves().stream()).toList();
  }
}
