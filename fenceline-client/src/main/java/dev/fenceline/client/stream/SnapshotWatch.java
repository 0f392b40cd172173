package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.DeliveredBranch;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.SnapshotCursor;
import dev.fenceline.client.delivery.Subscription;
import dev.fenceline.client.delivery.Watch;
import dev.fenceline.client.delivery.ZoneMoveEvent;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.runtime.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One subscription for each group of a cursor, without the commits that its snapshot includes. It
 * follows a zone to its new group, whose subscription pauses until the source has reached the seal.
 */
final class SnapshotWatch implements Watch {
  private static final Duration MEMBERSHIP_TIMEOUT = Duration.ofSeconds(10);

  private final ConsumerEndpoint consumer;
  private final Environment environment;
  private final String prefix;
  private final Handler handler;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  /** Serializes the handler's calls. The monitor of the watch is never held during one. */
  private final Object handlerLock = new Object();

  // Guarded by this.
  private final Map<Integer, Subscription> subscriptions = new TreeMap<>();
  private final Map<Integer, List<ZoneMoveEvent>> pausingEvents = new HashMap<>();

  /** By group, the consumers for those of which {@link #consumer} serves another reader. */
  private final Map<Integer, CompletableFuture<EffectConsumer>> auxiliaries = new TreeMap<>();

  private SnapshotCursor cursor;
  private boolean isCancelled;

  /** The membership generation whose moves {@link #cursor} follows. */
  private int generation;

  SnapshotWatch(
      ConsumerEndpoint consumer,
      Environment environment,
      SnapshotCursor cursor,
      String prefix,
      Handler handler) {
    this.consumer = consumer;
    this.environment = environment;
    this.prefix = prefix;
    this.cursor = cursor;
    this.handler = handler;
  }

  /** The caller has checked that the consumer can subscribe to every group of the cursor. */
  void start() {
    Consumer<ClusterConfig> listener = config -> environment.scheduler().execute(this::followMoves);
    environment.membership().addListener(listener);
    var unused =
        termination.whenComplete(
            (none, failure) -> {
              environment.membership().removeListener(listener);
              closeAuxiliaries();
            });
    followMoves();
  }

  @Override
  public synchronized SnapshotCursor getCursor() {
    return cursor;
  }

  @Override
  public CompletableFuture<Void> getTermination() {
    return termination.copy();
  }

  @Override
  public void cancel() {
    List<Subscription> running;
    synchronized (this) {
      isCancelled = true;
      running = List.copyOf(subscriptions.values());
    }
    running.forEach(Subscription::cancel);
    Throwable failure = firstFailure.get();
    if (running.isEmpty() && failure == null) {
      termination.complete(null);
    } else if (running.isEmpty()) {
      termination.completeExceptionally(failure);
    }
  }

  private void followMoves() {
    try {
      extendCursor();
    } catch (MovedZoneStreams.UncoveredPrefixException exception) {
      // A quorum's answers follow the membership changes that its group has applied.
      var unused =
          CompletableFuture.completedFuture(getCursor().positions().get(0).getGroup())
              .thenCompose(group -> consumer.readCertifiedHead(group, MEMBERSHIP_TIMEOUT))
              .thenRun(this::extendCursor)
              .whenComplete(
                  (none, failure) -> {
                    if (failure != null) {
                      firstFailure.compareAndSet(null, failure.getCause());
                      cancel();
                    }
                  });
    }
  }

  private void extendCursor() {
    synchronized (this) {
      ClusterConfig config = environment.config();
      SnapshotCursor extended = MovedZoneStreams.addTargets(config, cursor, prefix);
      MovedZoneStreams.checkCoverage(
          config, environment.keyring().getPrincipal(), extended, prefix);
      cursor = extended;
      generation = config.getGeneration();
    }
    subscribeToGroups();
  }

  /** Locks the consumer first, as its own methods do when they call the watch. */
  private void subscribeToGroups() {
    Map<Integer, Subscription> added = new TreeMap<>();
    try {
      synchronized (consumer) {
        synchronized (this) {
          for (Position position : cursor.positions()) {
            int group = position.getGroup();
            if (!isCancelled
                && !subscriptions.containsKey(group)
                && !MovedZoneStreams.isBeforeSeal(
                    pausingEvents.getOrDefault(group, List.of()), cursor.positions(), generation)) {
              EffectConsumer reader = selectConsumer(group);
              if (reader != null) {
                pausingEvents.remove(group);
                // The acknowledgements of an auxiliary's group belong to its other reader.
                long replayEndSequence = auxiliaries.containsKey(group) ? Long.MAX_VALUE : 0;
                added.put(
                    group,
                    reader.subscribeForReplay(position, replayEndSequence, this::deliverEffects));
                subscriptions.putAll(added);
              }
            }
          }
        }
      }
    } catch (IllegalArgumentException | IllegalStateException | CompletionException exception) {
      firstFailure.compareAndSet(null, exception);
      cancel();
    }
    added.forEach(
        (group, subscription) -> {
          var unused =
              subscription
                  .getTermination()
                  .whenComplete((none, failure) -> onTermination(group, failure));
        });
  }

  /** Returns null while the consumer for {@code group} is opening. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private synchronized @Nullable EffectConsumer selectConsumer(int group) {
    CompletableFuture<EffectConsumer> auxiliary = auxiliaries.get(group);
    if (auxiliary == null) {
      auxiliary = consumer.openAuxiliaryIfBusy(group);
      if (auxiliary == null) {
        return consumer;
      }
      auxiliaries.put(group, auxiliary);
      auxiliary.whenCompleteAsync(
          (opened, failure) -> subscribeToGroups(), environment.scheduler()::execute);
    }
    return auxiliary.getNow(null);
  }

  /** Closing blocks until the consumer's thread has ended. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private synchronized void closeAuxiliaries() {
    auxiliaries.values().forEach(auxiliary -> auxiliary.thenAcceptAsync(EffectConsumer::close));
  }

  private void deliverEffects(Delivery delivery) throws Exception {
    int group = delivery.position().getGroup();
    synchronized (handlerLock) {
      List<DeliveredBlock> blocks = takeReadyBlocks(group, delivery.blocks());
      if (blocks.isEmpty()) {
        return;
      }
      Position end =
          blocks.size() == delivery.blocks().size()
              ? delivery.position()
              : blocks.get(blocks.size() - 1).getPosition();
      SnapshotCursor next = getCursor().withPosition(end);
      handler.handleBranches(
          new Delivery(blocks, end)
              .listBranches().stream()
                  .filter(branch -> !next.includesCommit(branch.commitTimestamp()))
                  .map(this::selectEffects)
                  .filter(branch -> !branch.effects().isEmpty())
                  .toList(),
          next);
      synchronized (this) {
        cursor = cursor.withPosition(end);
        if (pausingEvents.isEmpty()) {
          return;
        }
      }
    }
    subscribeToGroups();
  }

  /** Ends the group's subscription at a block that must wait, and returns the blocks before it. */
  private synchronized List<DeliveredBlock> takeReadyBlocks(
      int group, List<DeliveredBlock> blocks) {
    for (int index = 0; index < blocks.size(); index++) {
      try {
        cursor.checkBlock(group, blocks.get(index));
      } catch (DeliveryException expiry) {
        firstFailure.compareAndSet(null, expiry);
        throw expiry;
      }
      List<ZoneMoveEvent> events = blocks.get(index).listZoneMoves();
      if (MovedZoneStreams.isBeforeSeal(events, cursor.positions(), generation)) {
        pausingEvents.put(group, events);
        Objects.requireNonNull(subscriptions.get(group)).cancel();
        return blocks.subList(0, index);
      }
    }
    return blocks;
  }

  private DeliveredBranch selectEffects(DeliveredBranch branch) {
    return new DeliveredBranch(
        branch.decision(),
        branch.branchId(),
        branch.commitTimestamp(),
        branch.effects().stream()
            .filter(effect -> effect.effect().resource().startsWith(prefix))
            .toList());
  }

  private void onTermination(int group, @Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    boolean isRestored =
        cause instanceof DeliveryException exception
            && exception.getCode() == DeliveryException.Code.COMMITS_LOST;
    firstFailure.compareAndSet(null, isRestored ? getCursor().createExpiry(group) : cause);
    boolean isPaused;
    synchronized (this) {
      subscriptions.remove(group);
      isPaused = cause == null && !isCancelled && pausingEvents.containsKey(group);
    }
    if (isPaused) {
      subscribeToGroups();
    } else {
      cancel();
    }
  }
}
