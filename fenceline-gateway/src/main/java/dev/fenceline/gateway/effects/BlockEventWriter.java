package dev.fenceline.gateway.effects;

import dev.fenceline.gateway.http.EventStream;
import java.util.function.Supplier;

/**
 * Writes the {@code effects} event of one block, possibly in several calls. Between them it holds
 * only indexes, so a reader that stops within an event retains no block.
 */
final class BlockEventWriter {
  private final EventStream output;
  private final EffectFilter filter;
  private int branchIndex;
  private int effectIndex;
  private boolean hasBranch;
  private boolean hasEffect;

  BlockEventWriter(EventStream output, EffectFilter filter) {
    this.output = output;
    this.filter = filter;
  }

  /**
   * Returns true once the block is complete, or false if {@code maxPendingBytes} are queued. The
   * next call must then pass the same block. A block without a matching effect has no event.
   */
  boolean writeBlock(FormattedBlock block, Supplier<String> eventId, int maxPendingBytes) {
    for (; branchIndex < block.branches().size(); branchIndex++) {
      FormattedBlock.FormattedBranch branch = block.branches().get(branchIndex);
      if (!filter.matchesCommit(branch.commitTimestamp())) {
        continue;
      }
      for (; effectIndex < branch.effects().size(); effectIndex++) {
        FormattedBlock.FormattedEffect effect = branch.effects().get(effectIndex);
        if (filter.matchesResource(effect.resource())) {
          if (output.getPendingByteCount() >= maxPendingBytes) {
            return false;
          }
          writeSeparator(block, branch, eventId);
          output.appendData(effect.getJson());
        }
      }
      if (hasEffect) {
        output.appendData("]}");
      }
      effectIndex = 0;
      hasEffect = false;
    }
    if (hasBranch) {
      output.appendData("]}");
      output.endEvent();
    }
    branchIndex = 0;
    hasBranch = false;
    return true;
  }

  /** Writes what precedes an effect: a comma, or the start of its branch and of the event. */
  private void writeSeparator(
      FormattedBlock block, FormattedBlock.FormattedBranch branch, Supplier<String> eventId) {
    if (hasBranch) {
      output.appendData(",");
    } else {
      output.beginEvent("effects", eventId.get());
      output.appendData(
          "{\"group\":"
              + block.position().getGroup()
              + ",\"sequence\":"
              + block.position().getSequence()
              + ",\"branches\":[");
    }
    if (!hasEffect) {
      output.appendData(branch.head());
    }
    hasBranch = true;
    hasEffect = true;
  }
}
