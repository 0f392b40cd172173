package dev.fenceline.ledger;

import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.Subscription;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.LedgerStatus;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one group's subscription and its {@link GroupLedger} on a worker thread. A disk error ends
 * the process, since the state in memory is then ahead of the journal.
 */
final class GroupWorker {
  /** A step on the worker thread. */
  interface Task {
    void run(GroupLedger ledger) throws IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(GroupWorker.class);
  private static final Set<DeliveryException.Code> RETRIED_CODES =
      Set.of(DeliveryException.Code.PERMISSION_DENIED, DeliveryException.Code.POSITION_BEYOND_HEAD);

  private final int group;
  private final GroupLedger ledger;
  private final Executor executor;
  private final CompletableFuture<Void> termination;
  private @Nullable Subscription subscription;
  private boolean isClosed;
  private String streamError = "";
  private volatile @Nullable Evidence evidence;

  GroupWorker(
      int group, GroupLedger ledger, Executor executor, CompletableFuture<Void> termination) {
    this.group = group;
    this.ledger = ledger;
    this.executor = executor;
    this.termination = termination;
  }

  /** Returns the executor of the subscription's handler. */
  Executor getExecutor() {
    return task -> submitTask(_ -> task.run());
  }

  /** Closes the ledger after the pending tasks, and ignores later ones. */
  synchronized void close() {
    submitTask(GroupLedger::close);
    isClosed = true;
  }

  synchronized void submitTask(Task task) {
    if (!isClosed) {
      executor.execute(() -> runTask(task));
    }
  }

  /** Subscribes if needed, syncs, lets the group prune what is durable, and prunes the record. */
  void runMaintenance(EffectConsumer consumer) {
    submitTask(
        _ -> {
          GroupState state = ledger.getDurableState();
          Position position = state.getPosition(group);
          if (subscription == null) {
            subscription =
                consumer.subscribeForReplay(
                    position, state.getRecoveries().getReplayEndSequence(), this::handleDelivery);
            var _ =
                subscription
                    .getTermination()
                    .whenComplete((_, failure) -> onSubscriptionEnded(failure));
          }
          consumer.acknowledge(position);
          ledger.pruneRecord();
        });
  }

  void setEvidence(Evidence evidence) {
    this.evidence = evidence;
  }

  /** Call it on the worker thread. */
  LedgerStatus readStatus() throws IOException {
    LedgerStatus.Builder status =
        ledger.getDurableState().getStatus().toBuilder().setStreamError(streamError);
    Evidence currentEvidence = evidence;
    return (currentEvidence == null ? status : status.setEvidence(currentEvidence)).build();
  }

  private void runTask(Task task) {
    try {
      if (!termination.isCompletedExceptionally()) {
        task.run(ledger);
      }
    } catch (IOException | RuntimeException | Error failure) {
      termination.completeExceptionally(
          new IOException("the ledger of group=" + group + " failed: " + failure, failure));
    }
  }

  private void handleDelivery(Delivery delivery) {
    streamError = "";
    runTask(_ -> ledger.applyDelivery(delivery));
  }

  private void onSubscriptionEnded(@Nullable Throwable wrapper) {
    if (wrapper == null || !(wrapper.getCause() instanceof DeliveryException failure)) {
      return;
    }
    submitTask(
        _ -> {
          String message = String.valueOf(failure.getMessage());
          if (!message.equals(streamError)) {
            LOGGER.error("Delivery has stopped: {}", message);
          }
          streamError = message;
          // A rolling change of the cluster file or a pending restore ends without a restart.
          if (failure.isRetryable() || RETRIED_CODES.contains(failure.getCode())) {
            subscription = null;
          }
        });
  }
}
