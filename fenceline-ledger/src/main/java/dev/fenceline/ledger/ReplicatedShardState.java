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
      checkSharedOutages(group, result.getState());
      return Optional.of(result);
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

  private static void checkSharedOutages(int group, FailoverState state) throws IOException {
    if (state.getOutages().getIsOverflowed()) {
      throw new IOException(
          "the outages of group=%d exceed %d bytes, so its shards cannot share them; set resources up first"
              .formatted(group, Limits.MAX_OUTAGE_LIST_BYTES));
    }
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
