package dev.fenceline.ledger;

import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.DeliveryStatus;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.Subscription;
import dev.fenceline.client.stream.ConsumerEndpoint;
import dev.fenceline.client.stream.VerifiedBlock;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.CommandAnswer;
import dev.fenceline.protocol.wire.CommandQuery;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.FailoverResult;
import dev.fenceline.protocol.wire.LedgerReply;
import dev.fenceline.protocol.wire.LedgerResultsQuery;
import dev.fenceline.protocol.wire.LedgerRole;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.Outage;
import dev.fenceline.protocol.wire.Refusal;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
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

  /** Exceeds a takeover. Each maintenance starts another claim. */
  private static final long CLAIM_TIMEOUT_SECONDS = 15;

  private final int group;
  private final GroupLedger ledger;
  private final Executor executor;
  private final CompletableFuture<Void> termination;
  private final List<OutageConfirmation> outageConfirmations = new ArrayList<>();
  private @Nullable Subscription subscription;
  private @Nullable EffectConsumer consumer;
  private @Nullable Environment environment;
  private @Nullable ShardFailover failover;
  private @Nullable OutagePublisher outagePublisher;

  /** That of the last delivered block. */
  private long restartEpoch;

  /** The replies to changes of shared outages, by the block that the journal has to reach. */
  private final NavigableMap<Long, CompletableFuture<Void>> awaitedBlocks = new TreeMap<>();

  private @Nullable ClusterConfig checkedConfig;
  private long outageRevision = new SecureRandom().nextLong();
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

  void start(ConsumerEndpoint effects, Environment shardEnvironment) {
    submitTask(
        _ -> {
          consumer = effects;
          environment = shardEnvironment;
          failover =
              new ShardFailover(shardEnvironment, effects.getStreams().getFailoverChannel(), group);
          outagePublisher = new OutagePublisher(failover, shardEnvironment, group);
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
          // A recovery takes each acknowledged command for one that may have run.
          if (state.getFirstUnconfirmedSequence() == 0) {
            Objects.requireNonNull(consumer).acknowledge(state.getPosition(group));
          }
          if (hasCurrentOutages(state)) {
            Objects.requireNonNull(outagePublisher)
                .publishIfOutdated(state.listOutages(), restartEpoch);
          }
          confirmCommands(_ -> {});
          confirmOutages();
          ledger.pruneRecord();
        });
  }

  /**
   * Runs {@code next} once the commands so far count as executed, or after a timeout. That takes a
   * claim, which fences other shards, and an acknowledgement, which exposes an earlier copy of this
   * journal. Call it on the worker thread.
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
    var recorded = new CompletableFuture<Void>();
    var _ =
        prepareConfirmation(state)
            .get()
            .whenComplete(
                (_, failure) ->
                    submitTask(
                        _ -> {
                          if (failure == null && !isReplayable) {
                            ledger.onPositionConfirmed(position.getSequence());
                          }
                          recorded.complete(null);
                        }));
    var _ =
        recorded
            .orTimeout(CONFIRMATION_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .whenComplete(
                (_, _) ->
                    submitTask(
                        _ -> {
                          long sequence = ledger.getDurableState().getFirstUnconfirmedSequence();
                          next.accept(sequence > position.getSequence() ? 0 : sequence);
                        }));
  }

  /** Returns the step that confirms the durable {@code state}. Any thread may start it. */
  private Supplier<CompletableFuture<Void>> prepareConfirmation(GroupState state) {
    EffectConsumer effects = Objects.requireNonNull(consumer);
    ShardFailover claims = Objects.requireNonNull(failover);
    Position position = state.getPosition(group);
    long commandSequence = state.getLastUnconfirmedSequence();
    if (commandSequence > 0 && claims.isEnabled() && (!isVerified || subscription == null)) {
      // An outdated journal, or one of a lost history, must claim nothing.
      return () -> CompletableFuture.failedFuture(new IOException("the position is unverified"));
    }
    return () ->
        claims
            .awaitClaim(position, commandSequence)
            .orTimeout(CLAIM_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .thenCompose(_ -> effects.confirmPosition(position));
  }

  private boolean hasCurrentOutages(GroupState state) {
    return isVerified
        && !isStopped
        && !isOutdated
        && subscription != null
        && !state.getRecoveries().needsRecovery(state.getUnverifiedRestore());
  }

  /**
   * Replies once the journal has the change, or after a timeout if the outages are shared.
   *
   * @param observed the role that the sender has read before, from protocol version 5
   */
  void setOutage(
      Outage change, @Nullable LedgerRole observed, Consumer<LedgerReply.Builder> onReply)
      throws IOException {
    OutagePublisher publisher = Objects.requireNonNull(outagePublisher);
    if (!publisher.isShared()) {
      onReply.accept(setLocalOutage(change, observed));
      return;
    }
    GroupState state = ledger.getDurableState();
    if (!hasCurrentOutages(state)) {
      onReply.accept(
          createRefusal(ErrorCode.UNAVAILABLE, "delivery has stopped; see `external status`"));
      return;
    }
    var applied =
        new CompletableFuture<Void>()
            .completeOnTimeout(null, OutageConfirmation.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    var _ =
        publisher
            .publishChange(state.listOutages(), change, observed, applied)
            .thenComposeAsync(this::awaitBlock, getExecutor())
            .whenComplete(
                (_, failure) -> {
                  if (failure != null && failure.getCause() != null) {
                    applied.completeExceptionally(failure.getCause());
                  }
                  applied.complete(null);
                });
    var _ =
        applied.whenComplete(
            (_, failure) ->
                submitTask(
                    _ ->
                        onReply.accept(
                            switch (failure) {
                              case OutagePublisher.OutdatedChangeException _ ->
                                  LedgerReply.newBuilder().setIsRoleOutdated(true);
                              case OutagePublisher.OverflowedListException _ ->
                                  setLocalOutage(change, observed);
                              case IllegalArgumentException invalid -> createRefusal(invalid);
                              case null, default ->
                                  LedgerReply.newBuilder().setStatus(readStatus());
                            })));
  }

  /** Changes the journal's outages, which the group's list then follows. */
  private LedgerReply.Builder setLocalOutage(Outage change, @Nullable LedgerRole observed)
      throws IOException {
    if (observed != null && observed.getOutageRevision() != outageRevision) {
      return LedgerReply.newBuilder().setIsRoleOutdated(true);
    }
    if (Objects.requireNonNull(failover).isEnabled()) {
      try {
        OutagePublisher.applyChange(group, ledger.getDurableState().listOutages(), change);
      } catch (IllegalArgumentException invalid) {
        return createRefusal(invalid);
      }
    }
    ledger.setOutage(change);
    outageRevision++;
    return LedgerReply.newBuilder().setStatus(readStatus());
  }

  private CompletableFuture<Void> awaitBlock(long sequence) {
    CompletableFuture<Void> reached =
        awaitedBlocks.computeIfAbsent(sequence, _ -> new CompletableFuture<>());
    submitTask(_ -> completeAwaitedBlocks());
    return reached;
  }

  private void completeAwaitedBlocks() throws IOException {
    while (!awaitedBlocks.isEmpty()
        && awaitedBlocks.firstKey() <= ledger.getDurableState().getRecordedSequence()) {
      awaitedBlocks.pollFirstEntry().getValue().complete(null);
    }
  }

  /** Call it on the worker thread. */
  LedgerRole readRole() throws IOException {
    GroupState state = ledger.getDurableState();
    Position position = state.getPosition(group);
    boolean hasRevision =
        Objects.requireNonNull(environment).config().getProtocolVersion().fencesOutageChanges();
    return Objects.requireNonNull(failover).getRole().toBuilder()
        .setOutageRevision(hasRevision ? outageRevision : 0)
        .setIsHealthy(
            isVerified
                && streamError.isEmpty()
                && describeStall().isEmpty()
                && !state.getRecoveries().isInProgress())
        .setEpoch(position.getEpoch())
        .setSequence(position.getSequence())
        .setConsumer(Objects.requireNonNull(environment).keyring().getPrincipal().index())
        .build();
  }

  private static LedgerReply.Builder createRefusal(IllegalArgumentException invalid) {
    return createRefusal(ErrorCode.INVALID_ARGUMENT, String.valueOf(invalid.getMessage()));
  }

  static LedgerReply.Builder createRefusal(ErrorCode code, String message) {
    return LedgerReply.newBuilder()
        .setRefusal(Refusal.newBuilder().setCode(code).setMessage(message));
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

  /** Tells a shard that is being recovered what became of the commands that it skips. */
  void answerQuery(LedgerResultsQuery query, Consumer<LedgerReply.Builder> onReply)
      throws IOException {
    GroupState state = ledger.getDurableState();
    Position position = state.getPosition(group);
    LedgerReply.Builder refusal =
        createRefusal(
            ErrorCode.UNAVAILABLE,
            "group=%d has not confirmed sequence=%d on this shard"
                .formatted(group, query.getThroughSequence()));
    if (!hasCurrentOutages(state)
        || position.getEpoch() < query.getRestartEpoch()
        || position.getSequence() < query.getThroughSequence()) {
      onReply.accept(refusal);
      return;
    }
    LedgerReply.Builder reply = LedgerReply.newBuilder().setResults(state.answerQuery(query));
    confirmCommands(sequence -> onReply.accept(sequence == 0 ? reply : refusal));
  }

  /** Replies when the {@link OutageConfirmation} of the changes so far ends. */
  void startOutageConfirmation(Consumer<LedgerReply.Builder> onReply) throws IOException {
    var confirmation = new OutageConfirmation(Objects.requireNonNull(consumer), group);
    outageConfirmations.add(confirmation);
    confirmOutages();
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
    if (Objects.requireNonNull(outagePublisher).isShared()) {
      status.setRole(readRole());
    }
    Evidence currentEvidence = evidence;
    return (currentEvidence == null ? status : status.setEvidence(currentEvidence)).build();
  }

  /** Call it on the worker thread. */
  LedgerMetrics.GroupSample readSample() throws IOException {
    return new LedgerMetrics.GroupSample(
        readStatus(),
        readRole(),
        !streamError.isEmpty(),
        findDeliveryStatus().map(DeliveryStatus::lag));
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
      GroupState state = ledger.getDurableState();
      OutagePublisher publisher = Objects.requireNonNull(outagePublisher);
      // A journal that may be outdated must not replace the group's list.
      if (publisher.isShared()) {
        confirmation.startOnce(_ -> CompletableFuture.completedFuture(null));
      } else if (hasCurrentOutages(state)) {
        confirmation.startOnce(
            timeout -> publisher.publishChange(state.listOutages(), null, null, timeout));
      }
      confirmation.onDurablePosition(state.getPosition(group), prepareConfirmation(state));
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
    if (isCertain) {
      return LedgerReply.newBuilder().setCommand(answer);
    }
    if (isOutdated) {
      return createUnknownReply();
    }
    String message =
        "group="
            + group
            + " has not confirmed the shard's position, or a recovery has not reached the command";
    return createRefusal(
        ErrorCode.UNAVAILABLE,
        streamError.isEmpty() ? message : message + "; see `external status`");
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
            .thenAccept(epoch -> submitTask(_ -> onPositionVerified(epoch)));
    var _ = started.getTermination().whenComplete((_, failure) -> onSubscriptionEnded(failure));
  }

  /** The process follows every later restore, so its journal stays current. */
  private void onPositionVerified(long verifiedEpoch) throws IOException {
    if (!isVerified) {
      isVerified = true;
      try {
        ledger.onPositionVerified(verifiedEpoch);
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
      observeFailoverResults(delivery);
      completeAwaitedBlocks();
      confirmOutages();
      if (!delivery.listZoneMoves().isEmpty()) {
        Objects.requireNonNull(consumer).acknowledge(ledger.getDurableState().getPosition(group));
      }
    } catch (DeliveryPlan.UncertainCommandException exception) {
      stopDelivery(String.valueOf(exception.getMessage()));
    }
  }

  private void observeFailoverResults(Delivery delivery) {
    List<FailoverResult> results =
        delivery.blocks().stream()
            .flatMap(block -> ((VerifiedBlock) block).block().listFailoverResults().stream())
            .toList();
    long previousEpoch = restartEpoch;
    restartEpoch = delivery.blocks().getLast().getRestartEpoch();
    if (!results.isEmpty() || restartEpoch != previousEpoch) {
      Objects.requireNonNull(failover).onDelivery(restartEpoch, results);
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
