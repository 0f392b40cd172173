package dev.fenceline.ledger;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.stream.FailoverChannel;
import dev.fenceline.client.stream.FailoverRole;
import dev.fenceline.protocol.CommandCursors;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.FailoverAction;
import dev.fenceline.protocol.wire.FailoverResult;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.FailoverUpdate;
import dev.fenceline.protocol.wire.LedgerRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Claims one group's commands for a shard, or waits until the active shard has. The service is
 * simulated, so a command runs when its claim is certified. Every shard applies the same blocks and
 * outages, and so knows what became of each claimed command. Its methods are thread-safe.
 */
final class ShardFailover {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardFailover.class);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private record Claim(Position position, long commandSequence, CompletableFuture<Void> result) {}

  private final Environment environment;
  private final FailoverChannel channel;
  private final int group;
  private volatile LedgerRole role = LedgerRole.getDefaultInstance();

  // Used only on the scheduler's thread.
  private final FailoverRole election;
  private final List<Claim> claims = new ArrayList<>();
  private long deliveredRestartEpoch;

  /** An update is in flight, or a tick is scheduled. */
  private boolean isWaiting;

  ShardFailover(Environment environment, FailoverChannel channel, int group) {
    this.environment = environment;
    this.channel = channel;
    this.group = group;
    election = new FailoverRole(environment, CommandCursors.LEDGER_CONSUMER);
  }

  /** Returns whether this shard is active, and the fencing token. */
  LedgerRole getRole() {
    return role;
  }

  boolean isEnabled() {
    return environment.config().getProtocolVersion().hasConsumerFailover();
  }

  /**
   * Completes once any shard has claimed the commands up to {@code position}.
   *
   * @param commandSequence the last block with such a command
   */
  CompletableFuture<Void> awaitClaim(Position position, long commandSequence) {
    if (!isEnabled() || commandSequence == 0) {
      return CompletableFuture.completedFuture(null);
    }
    var claim = new Claim(position, commandSequence, new CompletableFuture<>());
    environment
        .scheduler()
        .execute(
            () -> {
              claims.add(claim);
              advance();
            });
    return claim.result();
  }

  void onDelivery(long restartEpoch, List<FailoverResult> results) {
    environment
        .scheduler()
        .execute(
            () -> {
              deliveredRestartEpoch = restartEpoch;
              results.forEach(result -> election.onStreamState(result.getState()));
              advance();
            });
  }

  /** Reads the group's state, or replaces its outages if {@code update} has a list. */
  CompletableFuture<FailoverResult> submitUpdate(FailoverUpdate.Builder update) {
    return CompletableFuture.completedFuture(
            update.setSharedConsumer(CommandCursors.LEDGER_CONSUMER))
        .thenComposeAsync(_ -> sendUpdate(update), environment.scheduler()::execute);
  }

  private CompletableFuture<FailoverResult> sendUpdate(FailoverUpdate.Builder update) {
    return channel
        .submitUpdate(group, update.build())
        .thenApply(
            result -> {
              election.onOwnResult(result.getState());
              updateRole();
              return result;
            });
  }

  private void advance() {
    FailoverState state = election.findState();
    boolean isCurrent = state != null && state.getRestartEpoch() >= deliveredRestartEpoch;
    if (state != null && isCurrent) {
      updateRole();
      completeClaims(state);
    }
    // A caller that stops waiting has a later claim, or has no subscription.
    claims.removeIf(claim -> claim.result().isDone());
    FailoverAction action = election.selectStandbyAction(!claims.isEmpty());
    if (claims.isEmpty() || isWaiting) {
      return;
    }
    isWaiting = true;
    if (!isCurrent) {
      action = FailoverAction.FAILOVER_READ;
    } else if (election.isActive()) {
      action = FailoverAction.FAILOVER_ADVANCE;
    }
    if (action == null) {
      environment.scheduler().schedule(TICK_NANOS, this::endWait);
      return;
    }
    long cursor = CommandCursors.createBlockEnd(claims.getLast().position().getSequence());
    var _ =
        sendUpdate(election.startUpdate(action).setClaimedCursor(cursor).setFinishedCursor(cursor))
            .whenComplete(
                (_, failure) ->
                    environment
                        .scheduler()
                        .schedule(failure == null ? 0 : 10 * TICK_NANOS, this::endWait));
  }

  private void endWait() {
    isWaiting = false;
    advance();
  }

  /** A position from before a restore needs no claim: it is kept and covered, or lost. */
  private void completeClaims(FailoverState state) {
    long claimedSequence = CommandCursors.getCoveredSequence(state.getClaimedCursor());
    for (Claim claim : List.copyOf(claims)) {
      if (claim.commandSequence() <= claimedSequence
          || claim.position().getEpoch() < state.getRestartEpoch()) {
        claim.result().complete(null);
      }
    }
  }

  private void updateRole() {
    FailoverState state = Objects.requireNonNull(election.findState());
    if (election.isActive() != role.getIsActive()) {
      LOGGER.info(
          "{} in group={}: consumer-{} has consumer_epoch={}",
          election.isActive() ? "Active" : "Standby",
          group,
          state.getActiveConsumer(),
          state.getEpoch());
    }
    role =
        LedgerRole.newBuilder()
            .setIsActive(election.isActive())
            .setRestartEpoch(state.getRestartEpoch())
            .setConsumerEpoch(state.getEpoch())
            .build();
  }
}
