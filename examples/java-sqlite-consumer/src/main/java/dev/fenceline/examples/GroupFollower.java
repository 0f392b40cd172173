package dev.fenceline.examples;

import dev.fenceline.client.delivery.CommandExecutor;
import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.Subscription;
import dev.fenceline.client.delivery.ZoneMoveEvent;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;

/** Saves one group's effects, and releases a command once no backup can repeat it. */
final class GroupFollower {
  /** Ends a subscription. A handler cannot wait for another group, since all share one thread. */
  private static final class SealPendingException extends Exception {
    private static final long serialVersionUID = 1;

    private final transient Position seal;

    SealPendingException(Position seal) {
      super("a zone has moved here, and its source has not reached the seal at " + seal);
      this.seal = seal;
    }
  }

  static final Duration HEAD_TIMEOUT = Duration.ofSeconds(30);
  private static final long ACKNOWLEDGEMENT_INTERVAL_MS = 1_000;
  private static final long RETRY_INTERVAL_MS = 5_000;
  private static final long CONFIRMATION_RETRY_INTERVAL_MS = 200;

  private final EffectConsumer consumer;
  private final EffectStore store;
  private final int group;

  /** Opens once this process has verified the database, which then stays current. */
  private final CountDownLatch verification = new CountDownLatch(1);

  GroupFollower(EffectConsumer consumer, EffectStore store, int group) {
    this.consumer = consumer;
    this.store = store;
    this.group = group;
  }

  /** Subscribes again after a retryable failure, such as a restore that awaits the operator. */
  Void followGroup() throws SQLException, InterruptedException {
    while (true) {
      try {
        if (!store.hasGroup(group)) {
          addGroup();
        }
        verifyDatabase();
        EffectStore.SavedPosition saved = store.loadPosition(group);
        Subscription subscription =
            consumer.subscribeForReplay(saved.position(), saved.replayEnd(), this::handleDelivery);
        // The previous process may have ended before its acknowledgement was sent.
        acknowledgeUnlessShared(saved.position());
        subscription.getTermination().get();
      } catch (ExecutionException wrapper) {
        var failure = (DeliveryException) Objects.requireNonNull(wrapper.getCause());
        if (failure.getCause() instanceof SealPendingException pending) {
          store.awaitPosition(pending.seal);
          continue;
        }
        if (!failure.isRetryable()) {
          throw failure;
        }
        System.err.println("Waiting: " + failure.getMessage());
      }
      Thread.sleep(RETRY_INTERVAL_MS);
    }
  }

  /**
   * Starts a group that the consumer has gained. Another program may have run its commands so far,
   * or the database is a backup from before this one ran them.
   */
  private void addGroup() throws ExecutionException, InterruptedException, SQLException {
    Position head = consumer.readHead(group, HEAD_TIMEOUT).get();
    Position start = findStart(consumer, head);
    store.addGroup(start, head, /* skipsCommands= */ true);
    System.err.println(
        "group=%d is new to the database: it saves the effects after sequence=%d, and runs the commands after sequence=%d"
            .formatted(group, start.getSequence(), head.getSequence()));
  }

  /** Returns the start of the group, or {@code head} if its first block is pruned. */
  static Position findStart(EffectConsumer consumer, Position head)
      throws ExecutionException, InterruptedException {
    Position start = Position.createStart(head.getGroup());
    Subscription probe = consumer.subscribeForReplay(start, head, delivery -> {});
    try {
      probe.getStartConfirmation().get();
    } catch (ExecutionException wrapper) {
      if (!(wrapper.getCause() instanceof DeliveryException failure)
          || failure.getCode() != DeliveryException.Code.POSITION_PRUNED) {
        throw wrapper;
      }
      start = head;
    }
    probe.cancel();
    probe.getTermination().exceptionally(pruned -> null).get();
    return start;
  }

  /**
   * Marks the next command as started, and returns it once the group has certified a later position
   * than that of any backup in which it is pending. Such a backup then fails to subscribe.
   */
  EffectStore.Command takeCommand() throws SQLException, InterruptedException {
    verification.await();
    EffectStore.Command command = store.takeCommand(group);
    try {
      confirmLaterPosition();
    } catch (InterruptedException shutdown) {
      store.returnCommand(command);
      throw shutdown;
    }
    return command;
  }

  private void confirmLaterPosition() throws SQLException, InterruptedException {
    EffectStore.SavedPosition marked = store.loadPosition(group);
    Position position = marked.position();
    // Each confirmation is a block, so the position advances in an idle group too.
    while (!position.isAfter(marked.position()) || marked.isReplayed(position)) {
      position = store.awaitPositionAfter(confirmSavedPosition());
    }
    confirmSavedPosition();
  }

  private Position confirmSavedPosition() throws SQLException, InterruptedException {
    while (true) {
      Position position = store.loadPosition(group).position();
      try {
        consumer.confirmPosition(position).get();
        return position;
      } catch (ExecutionException subscriptionEnd) {
        // followGroup subscribes again, or ends the process.
        Thread.sleep(CONFIRMATION_RETRY_INTERVAL_MS);
      }
    }
  }

  /**
   * Compares the database with the group's acknowledgements. A restore of the group discards some,
   * so after one that this process has not followed, any earlier command may have run.
   */
  private void verifyDatabase() throws ExecutionException, InterruptedException, SQLException {
    EffectStore.SavedPosition saved = store.loadPosition(group);
    Subscription probe =
        consumer.subscribeForReplay(saved.position(), saved.replayEnd(), delivery -> {});
    long restartEpoch = probe.getVerifiedRestartEpoch().get();
    probe.cancel();
    probe.getTermination().get();
    boolean isReplayCurrent =
        saved.isReplayed(saved.position()) && saved.replayEnd().getEpoch() >= restartEpoch;
    boolean isRestored = restartEpoch > saved.position().getEpoch() && !isReplayCurrent;
    if (isRestored && (verification.getCount() > 0 || saved.skipsCommandsAt(saved.position()))) {
      store.skipCommandsThrough(consumer.readHead(group, HEAD_TIMEOUT).get());
      System.err.println(
          "group=" + group + " was restored, so its unfinished commands are now UNKNOWN");
    }
    verification.countDown();
  }

  /** Saves a moved zone's effects only after those of its source, which keeps them in order. */
  private void handleDelivery(Delivery delivery) throws SQLException, SealPendingException {
    List<DeliveredBlock> blocks = delivery.blocks();
    for (int index = 0; index < blocks.size(); index++) {
      for (ZoneMoveEvent event : blocks.get(index).listZoneMoves()) {
        Position seal = event.seal().orElse(null);
        if (seal != null && isPending(seal)) {
          if (index > 0) {
            saveDelivery(
                new Delivery(blocks.subList(0, index), blocks.get(index - 1).getPosition()));
          }
          throw new SealPendingException(seal);
        }
      }
    }
    saveDelivery(delivery);
  }

  private boolean isPending(Position seal) throws SQLException {
    return consumer.listGroups().contains(seal.getGroup()) && !store.hasReached(seal);
  }

  private void saveDelivery(Delivery delivery) throws SQLException {
    store.saveDelivery(delivery);
    acknowledgeUnlessShared(delivery.position());
  }

  private void acknowledgeUnlessShared(Position saved) {
    if (store.getSharedConsumer().isEmpty()) {
      consumer.acknowledge(saved);
    }
  }

  /** Lets the group prune only the blocks that are saved, and whose commands are finished. */
  Void acknowledgeFinishedBlocks(CommandExecutor executor)
      throws SQLException, InterruptedException {
    verification.await();
    while (true) {
      Position saved = store.loadPosition(group).position();
      // The executor may learn of an added group after this consumer.
      long finishedSequence =
          executor.listGroups().contains(group) ? executor.getStatus(group).finishedSequence() : 0;
      long sequence = Math.min(saved.getSequence(), finishedSequence);
      consumer.acknowledge(new Position(group, sequence, saved.getEpoch(), ""));
      Thread.sleep(ACKNOWLEDGEMENT_INTERVAL_MS);
    }
  }
}
