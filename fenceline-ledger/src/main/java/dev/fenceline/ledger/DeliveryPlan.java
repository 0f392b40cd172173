package dev.fenceline.ledger;

import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.stream.AppliedCursor;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.client.stream.VerifiedBlock;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.ledger.state.Recoveries;
import dev.fenceline.ledger.state.Recoveries.CommandPolicy;
import dev.fenceline.ledger.state.RestoredCommits;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.RestoredReservations;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.UnverifiedRestore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Divides a delivery into journal entries, each with one rule for its commands. */
final class DeliveryPlan {
  /**
   * What holds for consecutive blocks.
   *
   * @param maxSkippedTimestamp commands with at most this commit timestamp do not run
   * @param skippedDecisions the restored reservations above it whose commands do not run either
   */
  record CommandRule(
      UnverifiedRestore restore, long maxSkippedTimestamp, List<DecisionKey> skippedDecisions) {}

  record Step(CommandRule rule, List<DeliveredBlock> blocks) {}

  /** The shard cannot tell whether to run a command, and the operator has not chosen. */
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
      var block = (VerifiedBlock) delivered;
      restore = updateRestore(state, group, restore, block.block());
      checkCommands(state, restore, delivery, block);
      CommandRule rule = createRule(recoveries, restore, block);
      if (steps.isEmpty() || !steps.getLast().rule().equals(rule)) {
        steps.add(new Step(rule, new ArrayList<>()));
      }
      steps.getLast().blocks().add(delivered);
    }
    return steps;
  }

  private static CommandRule createRule(
      Recoveries recoveries, UnverifiedRestore restore, VerifiedBlock block) {
    if (recoveries.skipsCommandsAt(block.block().receipt())) {
      return new CommandRule(restore, Long.MAX_VALUE, List.of());
    }
    RestoredCommits skipped =
        recoveries.getPolicy(restore) == CommandPolicy.SKIP
            ? RestoredCommits.ofRestore(restore)
            : RestoredCommits.ofEarlierSkip(restore);
    return new CommandRule(restore, skipped.maxTimestamp(), listSkippedDecisions(skipped, block));
  }

  private static List<DecisionKey> listSkippedDecisions(
      RestoredCommits skipped, VerifiedBlock block) {
    if (skipped.maxReservedTimestamp() <= skipped.maxTimestamp()) {
      return List.of();
    }
    Set<Long> appliedFingerprints =
        parseRestoreAnswers(block.block())
            .flatMap(answer -> answer.getAppliedReservationsList().stream())
            .collect(Collectors.toSet());
    return parseBranches(block)
        .filter(applied -> applied.getCommitTimestamp() > skipped.maxTimestamp())
        .filter(applied -> skipped.containsCommit(applied, appliedFingerprints))
        .map(Applied::getDecision)
        .toList();
  }

  /** Throws if {@code block} has a command that needs a choice of the operator. */
  private static void checkCommands(
      GroupState state, UnverifiedRestore restore, Delivery delivery, VerifiedBlock block)
      throws UncertainCommandException {
    if (state.getRecoveries().needsRecovery(restore)
        && parseBranches(block).anyMatch(DeliveryPlan::hasCommand)) {
      throw new UncertainCommandException(
          "group=%d was restored while this shard was stopped or recovering, so nothing shows whether its data is outdated. A command of sequence=%d may have run, or its resource may have been set down. Stop the shard, and run `fenceline external recover --directory D --index I --group %1$d --through-sequence %d` with `--commands execute` if the shard still has the data on which it last ran. Otherwise use `--commands skip` and, unless the group has standbys, correct the outages that `external status` lists with `--set-down` and `--set-up`"
              .formatted(
                  delivery.position().getGroup(),
                  block.getSequence(),
                  Math.max(1, delivery.blocks().getFirst().getSequence() - 1)));
    }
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
    if (isResumed) {
      updated = updated.toBuilder().setResumeTimestamp(readResumeTimestamp(block)).build();
    }
    return addReservations(raiseTimestamps(updated, receipt), block);
  }

  /** Covers the backup's reservations that this block commits. */
  private static UnverifiedRestore raiseTimestamps(UnverifiedRestore restore, Receipt receipt) {
    long timestamp = receipt.getUnboundedCommitTimestamp();
    if (timestamp == 0) {
      return restore;
    }
    UnverifiedRestore.Builder raised = restore.toBuilder();
    if (lacksReservations(restore)) {
      raised.setResumeTimestamp(Math.max(restore.getResumeTimestamp(), timestamp));
    }
    if (lacksSkippedReservations(restore)) {
      raised.setMaxSkippedTimestamp(Math.max(restore.getMaxSkippedTimestamp(), timestamp));
    }
    if (restore.hasReservations() || restore.hasSkippedReservations()) {
      raised.setMaxReservedTimestamp(Math.max(restore.getMaxReservedTimestamp(), timestamp));
    }
    return raised.build();
  }

  /** Makes each bound final once a block declares the reservations that can exceed it. */
  private static UnverifiedRestore addReservations(UnverifiedRestore restore, StreamBlock block) {
    if (!lacksReservations(restore) && !lacksSkippedReservations(restore)) {
      return restore;
    }
    UnverifiedRestore.Builder updated = restore.toBuilder();
    Optional<RestoredReservations> reservations = findReservations(block);
    if (lacksReservations(restore)) {
      reservations.ifPresent(updated::setReservations);
    }
    if (lacksSkippedReservations(restore)) {
      reservations.ifPresent(updated::setSkippedReservations);
    }
    return updated.build();
  }

  private static boolean lacksReservations(UnverifiedRestore restore) {
    return restore.getResumeTimestamp() > 0 && !restore.hasReservations();
  }

  private static boolean lacksSkippedReservations(UnverifiedRestore restore) {
    return restore.getMaxSkippedTimestamp() > 0 && !restore.hasSkippedReservations();
  }

  private static Optional<RestoredReservations> findReservations(StreamBlock block) {
    return parseRestoreAnswers(block)
        .filter(RestoreAnswer::hasRestoredReservations)
        .map(RestoreAnswer::getRestoredReservations)
        .findFirst();
  }

  /**
   * Returns 0 for a block from before rules version 3, so that every command counts as restored
   * until the first later block declares the timestamp in its receipt.
   */
  private static long readResumeTimestamp(StreamBlock block) {
    return parseRestoreAnswers(block)
        .mapToLong(RestoreAnswer::getResumeTimestamp)
        .filter(timestamp -> timestamp > 0)
        .max()
        .orElse(block.receipt().getUnboundedCommitTimestamp());
  }

  private static Stream<RestoreAnswer> parseRestoreAnswers(StreamBlock block) {
    return block.results().stream()
        .filter(result -> StreamBlock.getKind(result) == Result.KindCase.RESTORE)
        .map(result -> StreamBlock.parseResult(result).getRestore());
  }

  /** Omits the branches that the shard applied before a restore. */
  private static Stream<Applied> parseBranches(VerifiedBlock delivered) {
    return delivered.block().results().stream()
        .skip(delivered.getRepeatedResultCount())
        .filter(result -> StreamBlock.getKind(result) == Result.KindCase.APPLIED)
        .map(result -> StreamBlock.parseResult(result).getApplied());
  }

  private static boolean hasCommand(Applied applied) {
    return AppliedCursor.decodeBranch(applied).effects().stream()
        .anyMatch(effect -> effect.effect() instanceof Effect.ExternalCommand);
  }
}
