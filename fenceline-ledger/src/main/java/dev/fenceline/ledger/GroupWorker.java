package dev.fenceline.ledger;

import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.DeliveryStatus;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.Subscription;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.CommandAnswer;
import dev.fenceline.protocol.wire.CommandQuery;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.LedgerReply;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.Refusal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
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

  /** After these, the journal may lack commands that have run. */
  private static final Set<DeliveryException.Code> OUTDATED_CODES =
      Set.of(DeliveryException.Code.POSITION_ACKNOWLEDGED, DeliveryException.Code.HISTORY_MISMATCH);

  private static final long CONFIRMATION_TIMEOUT_SECONDS = 2;

  private final int group;
  private final GroupLedger ledger;
  private final Executor executor;
  private final CompletableFuture<Void> termination;
  private final List<OutageConfirmation> outageConfirmations = new ArrayList<>();
  private @Nullable Subscription subscription;
  private @Nullable EffectConsumer consumer;
  private @Nullable Environment environment;
  private @Nullable ClusterConfig checkedConfig;
  private boolean isClosed;

  /** Whether this process has compared its position with the group's acknowledgements. */
  private boolean isVerified;

  private boolean isOutdated;

  /** Set once delivery has stopped until a restart. */
  private boolean isStopped;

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

  void start(EffectConsumer effects, Environment shardEnvironment) {
    submitTask(
        _ -> {
          consumer = effects;
          environment = shardEnvironment;
        });
    runMaintenance();
  }

  /** Subscribes if needed, syncs, acknowledges what is durable, and prunes the record. */
  void runMaintenance() {
    submitTask(
        _ -> {
          GroupState state = ledger.getDurableState();
          checkAssignment();
          if (subscription == null && !isStopped) {
            subscribe(state);
          }
          Objects.requireNonNull(consumer).acknowledge(state.getPosition(group));
          confirmCommands(_ -> {});
          confirmOutages();
          ledger.pruneRecord();
        });
  }

  /**
   * Runs {@code next} once the commands so far count as executed, or after a timeout. Only the
   * group's record of an acknowledgement keeps an earlier copy of the journal from repeating them.
   * Call it on the worker thread.
   *
   * @param next gets the first of the blocks so far that is still unconfirmed, or 0
   */
  void confirmCommands(LongConsumer next) throws IOException {
    GroupState state = ledger.getDurableState();
    if (state.getFirstUnconfirmedSequence() == 0) {
      next.accept(0);
      return;
    }
    Position position = state.getPosition(group);
    boolean isReplayable = state.getRecoveries().mayReplay(position.getSequence());
    CompletableFuture<Void> confirmed = Objects.requireNonNull(consumer).confirmPosition(position);
    // A confirmation that follows the timeout counts at the next call.
    var _ =
        confirmed
            .orTimeout(CONFIRMATION_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .whenComplete(
                (_, failure) ->
                    submitTask(
                        _ -> {
                          if (failure == null && !isReplayable) {
                            ledger.onPositionConfirmed(position.getSequence());
                          }
                          long sequence = ledger.getDurableState().getFirstUnconfirmedSequence();
                          next.accept(sequence > position.getSequence() ? 0 : sequence);
                        }));
  }

  /** Replies with a state only if no lost or outdated journal can contradict it. */
  void answerQuery(CommandQuery query, Consumer<LedgerReply.Builder> onReply) throws IOException {
    CommandAnswer answer = ledger.getDurableState().answerQuery(query);
    switch (answer.getState()) {
      case COMMAND_EXECUTED, COMMAND_REFUSED ->
          confirmCommands(sequence -> onReply.accept(createReply(answer, sequence == 0)));
      // The block that stopped delivery, or a later one, can raise the bound of uncertain commands.
      case COMMAND_PENDING ->
          onReply.accept(
              isStopped ? createUnknownReply() : createReply(answer, isVerified && !isOutdated));
      // Only its delivery tells whether a recovery covers a command.
      default ->
          onReply.accept(
              createReply(answer, isStopped || !ledger.getDurableState().isUndelivered(query)));
    }
  }

  /** Replies when the {@link OutageConfirmation} of the changes so far ends. */
  void startOutageConfirmation(Consumer<LedgerReply.Builder> onReply) throws IOException {
    Position position = ledger.getDurableState().getPosition(group);
    var confirmation = new OutageConfirmation(Objects.requireNonNull(consumer), group);
    outageConfirmations.add(confirmation);
    confirmation.onDurablePosition(position);
    var _ =
        confirmation
            .getResult()
            .thenAccept(
                isConfirmed ->
                    submitTask(
                        _ -> {
                          outageConfirmations.remove(confirmation);
                          LedgerStatus.Builder status =
                              readStatus().toBuilder().setIsOutageUnconfirmed(!isConfirmed);
                          onReply.accept(LedgerReply.newBuilder().setStatus(status));
                        }));
  }

  void setEvidence(Evidence evidence) {
    this.evidence = evidence;
  }

  /** Call it on the worker thread. */
  LedgerStatus readStatus() throws IOException {
    LedgerStatus.Builder status =
        ledger.getDurableState().getStatus().toBuilder()
            .setStreamError(streamError.isEmpty() ? describeStall() : streamError)
            .setIsPositionUnverified(!isVerified);
    Evidence currentEvidence = evidence;
    return (currentEvidence == null ? status : status.setEvidence(currentEvidence)).build();
  }

  /** Call it on the worker thread. */
  LedgerMetrics.GroupSample readSample() throws IOException {
    return new LedgerMetrics.GroupSample(
        readStatus(), !streamError.isEmpty(), findDeliveryStatus().map(DeliveryStatus::lag));
  }

  private Optional<DeliveryStatus> findDeliveryStatus() {
    return Optional.ofNullable(subscription).map(Subscription::getStatus);
  }

  private String describeStall() {
    return findDeliveryStatus()
        .flatMap(DeliveryStatus::stallCause)
        .map(
            cause -> "%s: group=%d: %s".formatted(DeliveryException.Code.UNAVAILABLE, group, cause))
        .orElse("");
  }

  private void confirmOutages() throws IOException {
    for (OutageConfirmation confirmation : outageConfirmations) {
      confirmation.onDurablePosition(ledger.getDurableState().getPosition(group));
    }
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

  private LedgerReply.Builder createReply(CommandAnswer answer, boolean isCertain) {
    LedgerReply.Builder reply = LedgerReply.newBuilder();
    if (isCertain) {
      return reply.setCommand(answer);
    }
    if (isOutdated) {
      return createUnknownReply();
    }
    String message =
        "group="
            + group
            + " has not confirmed the shard's position, or a recovery has not reached the command";
    return reply.setRefusal(
        Refusal.newBuilder()
            .setCode(ErrorCode.UNAVAILABLE)
            .setMessage(streamError.isEmpty() ? message : message + "; see `external status`"));
  }

  private static LedgerReply.Builder createUnknownReply() {
    return LedgerReply.newBuilder()
        .setCommand(CommandAnswer.newBuilder().setState(CommandState.COMMAND_UNKNOWN));
  }

  private void subscribe(GroupState state) {
    Subscription started =
        Objects.requireNonNull(consumer)
            .subscribeForReplay(
                state.getPosition(group),
                state.getRecoveries().getReplayEnd(group),
                delivery -> runTask(_ -> applyDelivery(delivery)));
    subscription = started;
    var _ =
        started
            .getVerifiedRestartEpoch()
            .thenAccept(restartEpoch -> submitTask(_ -> onPositionVerified(restartEpoch)));
    var _ = started.getTermination().whenComplete((_, failure) -> onSubscriptionEnded(failure));
  }

  /** The process follows every later restore, so its journal stays current. */
  private void onPositionVerified(long restartEpoch) throws IOException {
    if (!isVerified) {
      isVerified = true;
      try {
        ledger.onPositionVerified(restartEpoch);
      } catch (DeliveryPlan.UncertainCommandException exception) {
        stopDelivery(String.valueOf(exception.getMessage()));
      }
    }
  }

  private void applyDelivery(Delivery delivery) throws IOException {
    if (!isVerified) {
      onPositionVerified(Objects.requireNonNull(subscription).getVerifiedRestartEpoch().join());
    }
    checkAssignment();
    if (isStopped) {
      return;
    }
    try {
      ledger.applyDelivery(delivery);
      streamError = "";
      confirmOutages();
      if (!delivery.listZoneMoves().isEmpty()) {
        Objects.requireNonNull(consumer).acknowledge(ledger.getDurableState().getPosition(group));
      }
    } catch (DeliveryPlan.UncertainCommandException exception) {
      stopDelivery(String.valueOf(exception.getMessage()));
    }
  }

  private void checkAssignment() throws IOException {
    Environment shard = Objects.requireNonNull(environment);
    ClusterConfig config = shard.config();
    if (isStopped || config.equals(checkedConfig)) {
      return;
    }
    checkedConfig = config;
    String conflict =
        GroupAssignments.describeConflict(
            config, shard.keyring().getPrincipal(), group, ledger.getDurableState());
    if (conflict != null) {
      isOutdated = true;
      stopDelivery("GROUP_REASSIGNED: " + conflict + "; restart the shard");
    }
  }

  private void stopDelivery(String message) {
    setStreamError(message);
    isStopped = true;
    if (subscription != null) {
      subscription.cancel();
    }
  }

  private void setStreamError(String message) {
    if (!isStopped && !message.equals(streamError)) {
      LOGGER.error("Delivery has stopped: {}", message);
      streamError = message;
    }
  }

  private void onSubscriptionEnded(@Nullable Throwable wrapper) {
    if (wrapper == null || !(wrapper.getCause() instanceof DeliveryException failure)) {
      return;
    }
    submitTask(
        _ -> {
          setStreamError(String.valueOf(failure.getMessage()));
          isOutdated |= OUTDATED_CODES.contains(failure.getCode());
          // A rolling change of the cluster file or a pending restore ends without a restart.
          if (failure.isRetryable() || RETRIED_CODES.contains(failure.getCode())) {
            subscription = null;
          }
        });
  }
}
