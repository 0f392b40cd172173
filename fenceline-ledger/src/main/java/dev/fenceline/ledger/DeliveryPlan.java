package dev.fenceline.ledger;

import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.client.stream.VerifiedBlock;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.ledger.state.Recoveries;
import dev.fenceline.ledger.state.Recoveries.CommandPolicy;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.UnverifiedRestore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** Divides a delivery into journal entries, each with one rule for its commands. */
final class DeliveryPlan {
  /**
   * What holds for consecutive blocks.
   *
   * @param maxSkippedTimestamp commands with at most this commit timestamp do not run
   */
  record CommandRule(UnverifiedRestore restore, long maxSkippedTimestamp) {}

  record Step(CommandRule rule, List<DeliveredBlock> blocks) {}

  /** A delivery has a command that may have run, and the operator has not chosen a policy. */
  static final class UncertainCommandException extends IOException {
    private static final long serialVersionUID = 1;

    UncertainCommandException(String message) {
      super("COMMANDS_UNCERTAIN: " + message);
    }
  }

  private DeliveryPlan() {}

  /** Changes nothing, so a refused delivery leaves the journal as it was. */
  static List<Step> planDelivery(GroupState state, int group, Delivery delivery)
      throws UncertainCommandException {
    Recoveries recoveries = state.getRecoveries();
    UnverifiedRestore restore = state.getUnverifiedRestore();
    List<Step> steps = new ArrayList<>();
    for (DeliveredBlock delivered : delivery.blocks()) {
      StreamBlock block = ((VerifiedBlock) delivered).block();
      restore = raiseTimestamps(updateRestore(state, group, restore, block), block.receipt());
      CommandPolicy policy = recoveries.getPolicy(restore);
      long maxTimestamp = Recoveries.getMaxTimestamp(restore);
      long maxSkippedTimestamp = restore.getMaxSkippedTimestamp();
      if (recoveries.skipsCommandsAt(block.receipt())) {
        maxSkippedTimestamp = Long.MAX_VALUE;
      } else if (policy == CommandPolicy.SKIP) {
        maxSkippedTimestamp = maxTimestamp;
      } else if (policy == CommandPolicy.UNDECIDED && hasCommand(delivered, maxTimestamp)) {
        throw new UncertainCommandException(
            "group=%d was restored while this shard was stopped, so nothing shows whether its data is outdated, and a command of sequence=%d may have run. Stop the shard, and run `fenceline external recover --directory D --index I --group %1$d --through-sequence %d` with `--commands execute` if the shard still has the data on which it last ran, or else with `--commands skip`"
                .formatted(
                    group,
                    delivered.getSequence(),
                    Math.max(1, delivery.blocks().getFirst().getSequence() - 1)));
      }
      var rule = new CommandRule(restore, maxSkippedTimestamp);
      if (steps.isEmpty() || !steps.getLast().rule().equals(rule)) {
        steps.add(new Step(rule, new ArrayList<>()));
      }
      steps.getLast().blocks().add(delivered);
    }
    return steps;
  }

  private static UnverifiedRestore updateRestore(
      GroupState state, int group, UnverifiedRestore restore, StreamBlock block) {
    Receipt receipt = block.receipt();
    long restartEpoch = Restores.getRestartEpoch(receipt);
    UnverifiedRestore updated = restore;
    if (state.getRecoveries().isSkipInterrupted(receipt)
        && restartEpoch > state.getPosition(group).getEpoch()
        && (restartEpoch > restore.getRestartEpoch() || !restore.getSkipsCommands())) {
      updated =
          UnverifiedRestore.newBuilder()
              .setRestartEpoch(Math.max(restartEpoch, restore.getRestartEpoch()))
              .setSkipsCommands(true)
              .build();
    }
    boolean isResumed =
        updated.getRestartEpoch() > 0
            && updated.getResumeTimestamp() == 0
            && restartEpoch >= updated.getRestartEpoch()
            && !receipt.getIsSuspended();
    return isResumed
        ? updated.toBuilder().setResumeTimestamp(readResumeTimestamp(block)).build()
        : updated;
  }

  /** Extends each bound that {@code restore} has to the backup's reservations in this block. */
  private static UnverifiedRestore raiseTimestamps(UnverifiedRestore restore, Receipt receipt) {
    long timestamp = receipt.getUnboundedCommitTimestamp();
    if (timestamp == 0) {
      return restore;
    }
    LongUnaryOperator raiseBound = bound -> bound == 0 ? 0 : Math.max(bound, timestamp);
    return restore.toBuilder()
        .setResumeTimestamp(raiseBound.applyAsLong(restore.getResumeTimestamp()))
        .setMaxSkippedTimestamp(raiseBound.applyAsLong(restore.getMaxSkippedTimestamp()))
        .build();
  }

  /**
   * Returns 0 for a block from before rules version 3, so that every command counts as restored
   * until the first later block declares the timestamp in its receipt.
   */
  private static long readResumeTimestamp(StreamBlock block) {
    return block.results().stream()
        .filter(result -> StreamBlock.getKind(result) == Result.KindCase.RESTORE)
        .mapToLong(result -> StreamBlock.parseResult(result).getRestore().getResumeTimestamp())
        .filter(timestamp -> timestamp > 0)
        .max()
        .orElse(block.receipt().getUnboundedCommitTimestamp());
  }

  private static boolean hasCommand(DeliveredBlock block, long maxTimestamp) {
    return block.listBranches().stream()
        .filter(branch -> branch.commitTimestamp() <= maxTimestamp)
        .flatMap(branch -> branch.effects().stream())
        .anyMatch(effect -> effect.effect() instanceof Effect.ExternalCommand);
  }
}
