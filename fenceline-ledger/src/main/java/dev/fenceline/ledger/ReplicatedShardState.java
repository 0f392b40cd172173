package dev.fenceline.ledger;

import dev.fenceline.client.stream.ConsumerEndpoint;
import dev.fenceline.protocol.CommandCursors;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.wire.FailoverAction;
import dev.fenceline.protocol.wire.FailoverResult;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.FailoverUpdate;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** What a group knows about its shards, for the commands that replace a stopped shard's data. */
public final class ReplicatedShardState {
  private static final long TIMEOUT_SECONDS = 30;

  private ReplicatedShardState() {}

  /**
   * Returns the group's claims and outages, or nothing before protocol version 4. For a sole shard
   * it starts a new epoch, so that no earlier process can claim another command.
   */
  public static Optional<FailoverResult> readState(
      ClusterConfig config, ConsumerEndpoint consumer, int group) throws IOException {
    if (!config.getProtocolVersion().hasConsumerFailover()) {
      return Optional.empty();
    }
    FailoverResult result = submitUpdate(consumer, group, FailoverUpdate.newBuilder());
    if (GroupAssignments.listShards(config, group).size() > 1) {
      return Optional.of(shareOutages(consumer, group, result));
    }
    long instanceId = new SecureRandom().nextLong() | 1;
    while (result.getState().getInstanceId() != instanceId) {
      result =
          submitUpdate(
              consumer,
              group,
              FailoverUpdate.newBuilder()
                  .setAction(FailoverAction.FAILOVER_TAKE_OVER)
                  .setInstanceId(instanceId)
                  .setRestartEpoch(result.getState().getRestartEpoch())
                  .setRevision(result.getState().getRevision()));
    }
    return Optional.of(submitUpdate(consumer, group, FailoverUpdate.newBuilder()));
  }

  /** Returns the last block of which a shard may have run a command. */
  public static long getLastClaimedSequence(FailoverResult result) {
    return Math.max(
        CommandCursors.getCoveredSequence(result.getState().getClaimedCursor()),
        result.getAcknowledgedSequence());
  }

  /** Returns why a shard without a journal cannot know the confirmed outages, if it cannot. */
  public static Optional<String> describeLostOutages(Optional<FailoverResult> replicated) {
    if (replicated.isEmpty()) {
      return Optional.of(
          "it awaits the acceptance of a restore, or its protocol version is below 4");
    }
    FailoverState state = replicated.get().getState();
    if (state.getOutages().getIsOverflowed()) {
      return Optional.of("they exceed " + Limits.MAX_OUTAGE_LIST_BYTES + " bytes");
    }
    return state.getRestartEpoch() > 0 && !state.hasOutages()
        ? Optional.of("no shard has stored them since its restore")
        : Optional.empty();
  }

  /**
   * Makes every shard follow the group's list, in case the former sole shard has not done so yet.
   * Returns the read whose list it has stored again, with the block since which that holds.
   */
  private static FailoverResult shareOutages(
      ConsumerEndpoint consumer, int group, FailoverResult read) throws IOException {
    FailoverState state = read.getState();
    if (state.getOutages().getIsOverflowed()) {
      throw new IOException(
          "the outages of group=%d exceed %d bytes, so its shards cannot share them; set resources up first"
              .formatted(group, Limits.MAX_OUTAGE_LIST_BYTES));
    }
    if (!state.hasOutages() || state.getOutages().getIsShared()) {
      return read;
    }
    FailoverResult result =
        submitUpdate(
            consumer,
            group,
            FailoverUpdate.newBuilder()
                .setRestartEpoch(state.getRestartEpoch())
                .setOutages(state.getOutages().toBuilder().setIsShared(true)));
    return result.getHasReplacedOutages() ? read : shareOutages(consumer, group, result);
  }

  private static FailoverResult submitUpdate(
      ConsumerEndpoint consumer, int group, FailoverUpdate.Builder update) throws IOException {
    try {
      return consumer
          .submitFailoverUpdate(
              group, update.setSharedConsumer(CommandCursors.LEDGER_CONSUMER).build())
          .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
    } catch (CompletionException exception) {
      throw new IOException(
          "group=%d has not reported its shards' claims: %s".formatted(group, exception.getCause()),
          exception);
    }
  }
}
