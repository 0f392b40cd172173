package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.ClaimedCommand;
import dev.fenceline.client.delivery.CommandExecutor;
import dev.fenceline.client.delivery.CommandId;
import dev.fenceline.client.delivery.CommandResult;
import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.ExecutorOptions;
import dev.fenceline.client.delivery.FencingToken;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.CommandCursors;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.CommandReport;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.FailoverAction;
import dev.fenceline.protocol.wire.FailoverResult;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.FailoverUpdate;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one group's commands as an instance of a shared consumer. It keeps nothing durable: each
 * start reads the group's state and streams from the finished cursor. Use it only on the
 * scheduler's thread, except for {@link #getStatus}.
 */
final class GroupExecutor {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupExecutor.class);
  private static final long TICK_MS = 100;
  private static final long RETRY_INTERVAL_MS = 1_000;
  private static final long STALL_TIMEOUT_MS = 5_000;

  /** Acknowledged blocks are delivered again, since the group's cursors decide what runs. */
  private static final StreamMode MODE = new StreamMode(true, Long.MAX_VALUE, Long.MAX_VALUE);

  private record QueuedReport(CommandReport report, CompletableFuture<Void> certification) {}

  final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final Environment environment;
  private final StreamConsumer streams;
  private final MovedCommandGate gate;
  private final int group;
  private final ExecutorOptions options;
  private final Function<ClaimedCommand, CompletableFuture<CommandResult>> handler;
  private final FailoverRole role;
  private final LostCommandCheck lostCommands =
      new LostCommandCheck(this::openProbe, this::onProbeFailed);
  private final Deque<QueuedReport> reports = new ArrayDeque<>();
  private final Set<String> busyResources = new HashSet<>();

  private CommandQueue queue;
  private @Nullable GroupSubscription subscription;
  private long subscribedRestartEpoch;
  private long subscribedSequence;

  /** The subscription's next handler call, which waits while the queue is full. */
  private @Nullable Runnable deferredDelivery;

  private @Nullable CompletableFuture<FailoverResult> pendingUpdate;
  private long sendTimeMs;
  private long retryTimeMs;
  private long commandStartTimeMs;

  /** Whether the last own result follows the end of the last subscription. */
  private boolean isStateCurrent;

  private boolean isClosing;
  private String refusalMessage = "";
  private volatile CommandExecutor.Status status =
      new CommandExecutor.Status(Optional.empty(), 0, Optional.empty());

  GroupExecutor(
      Environment environment,
      StreamConsumer streams,
      MovedCommandGate gate,
      int group,
      ExecutorOptions options,
      Function<ClaimedCommand, CompletableFuture<CommandResult>> handler) {
    this.environment = environment;
    this.streams = streams;
    this.gate = gate;
    this.group = group;
    this.options = options;
    this.handler = handler;
    this.role = new FailoverRole(environment, options.sharedConsumer());
    this.queue = new CommandQueue(group, options.resourceFilter(), 0);
    this.retryTimeMs = role.getTimeMs();
  }

  CommandExecutor.Status getStatus() {
    return status;
  }

  /** The connections also bring the switch to protocol version 4. */
  void start() {
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      environment.network().getConnection(Principal.ofReplica(group, index));
    }
    runTicks();
  }

  private void runTicks() {
    advance();
    if (!termination.isDone()) {
      environment.scheduler().schedule(TimeUnit.MILLISECONDS.toNanos(TICK_MS), this::runTicks);
    }
  }

  void addReport(CommandId id, CommandResult result, CompletableFuture<Void> certification) {
    CommandReport report =
        CommandReport.newBuilder()
            .setCommitTimestamp(id.commitTimestamp())
            .setBranchId(id.branchId().bytes())
            .setEffectIndex(id.effectIndex())
            .setState(CommandState.valueOf("COMMAND_" + result.state()))
            .setResult(result.text())
            .build();
    reports.add(new QueuedReport(report, certification));
  }

  /** Claims nothing more, and terminates once the claimed commands are reported. */
  void startClosing() {
    isClosing = true;
    advance();
  }

  void terminate(@Nullable Throwable failure) {
    endSubscription();
    lostCommands.cancelProbe();
    if (pendingUpdate != null) {
      pendingUpdate.cancel(false);
    }
    reports.forEach(queued -> queued.certification().completeExceptionally(createEndFailure()));
    if (failure == null) {
      termination.complete(null);
    } else {
      termination.completeExceptionally(failure);
    }
  }

  DeliveryException createEndFailure() {
    return new DeliveryException(
        DeliveryException.Code.UNAVAILABLE, group, "the executor has ended");
  }

  private void advance() {
    if (termination.isDone()) {
      return;
    }
    FailoverState state = role.findState();
    if (state != null) {
      gate.recordState(group, state);
      updateSubscription(state);
      startCommands(state);
    }
    boolean isDrained = busyResources.isEmpty() && reports.isEmpty();
    if (isClosing && isDrained && !role.isActive() && (state == null || pendingUpdate == null)) {
      terminate(null);
    } else if (pendingUpdate == null && role.getTimeMs() >= retryTimeMs && isVersionSupported()) {
      sendUpdateIfDue(state);
    }
    updateStatus(state);
  }

  private boolean isVersionSupported() {
    return environment.config().getProtocolVersion().hasConsumerFailover();
  }

  private void updateSubscription(FailoverState state) {
    if (subscription != null && subscribedRestartEpoch != state.getRestartEpoch()) {
      endSubscription();
    }
    long finishedSequence = CommandCursors.getCoveredSequence(state.getFinishedCursor());
    if (subscription == null
        && isStateCurrent
        && lostCommands.checkHistory(state.getRestartEpoch())) {
      subscribe(new Position(group, finishedSequence, state.getRestartEpoch(), ""));
    }
    queue.removeThrough(state.getFinishedCursor());
    // The start has the restart epoch even for a kept block, so it can rank above the first
    // delivery.
    if (subscription != null
        && options.acknowledgesBlocks()
        && subscription.getPosition().getSequence() > subscribedSequence) {
      Position delivered = subscription.getPosition();
      long sequence = Math.min(finishedSequence, delivered.getSequence());
      subscription.acknowledgePosition(new Position(group, sequence, delivered.getEpoch(), ""));
    }
    if (deferredDelivery != null && !queue.isFull()) {
      environment.scheduler().execute(deferredDelivery);
      deferredDelivery = null;
    }
  }

  private void subscribe(Position start) {
    var startedQueue = new CommandQueue(group, options.resourceFilter(), start.getSequence());
    // This process may have started commands that it now receives again.
    role.renewInstanceId();
    queue = startedQueue;
    subscribedRestartEpoch = start.getEpoch();
    subscribedSequence = start.getSequence();
    var started =
        new GroupSubscription(
            environment,
            streams,
            MODE,
            this::scheduleDelivery,
            start,
            delivery -> handleDelivery(startedQueue, delivery));
    subscription = started;
    started.openStream(start);
    var unused =
        started
            .getTermination()
            .whenComplete((result, failure) -> onSubscriptionEnded(started, failure));
  }

  private GroupSubscription openProbe(Position start) {
    var probe =
        new GroupSubscription(
            environment, streams, MODE, environment.scheduler()::execute, start, delivery -> {});
    probe.openStream(start);
    return probe;
  }

  private void onProbeFailed(Throwable wrapper) {
    if (!(wrapper.getCause() instanceof DeliveryException failure)) {
      terminate(wrapper);
    } else if (failure.isRetryable()) {
      refusalMessage = String.valueOf(failure.getMessage());
      restartAfterDelay();
    } else if (failure.getCode() == DeliveryException.Code.COMMITS_LOST) {
      terminate(
          new DeliveryException(
              failure.getCode(),
              group,
              "a restore has lost commands that may have run, and a retry of their decisions would"
                  + " run them again; reconcile the equipment, then restart this executor",
              null,
              failure));
    } else {
      terminate(failure);
    }
  }

  private void scheduleDelivery(Runnable task) {
    if (queue.isFull()) {
      deferredDelivery = task;
    } else {
      environment.scheduler().execute(task);
    }
  }

  private void handleDelivery(CommandQueue recipient, Delivery delivery) {
    for (DeliveredBlock delivered : delivery.blocks()) {
      if (!recipient.equals(queue)) {
        return;
      }
      if (delivered.getRestartEpoch() > subscribedRestartEpoch) {
        restartAfterDelay();
        return;
      }
      var block = (VerifiedBlock) delivered;
      int commandCount = queue.entries.size();
      queue.addBlock(block);
      if (queue.entries.size() > commandCount) {
        lostCommands.recordCommandBlock(block.getPosition());
      }
      gate.recordSeals(block.block());
      for (FailoverResult result : block.block().listFailoverResults()) {
        role.onStreamState(result.getState());
        streams.getFailoverChannel().onStreamResult(result);
      }
    }
    advance();
  }

  private void onSubscriptionEnded(GroupSubscription ended, @Nullable Throwable wrapper) {
    if (wrapper == null || !ended.equals(subscription)) {
      return;
    }
    if (wrapper.getCause() instanceof DeliveryException failure
        && (failure.isRetryable() || failure.getCode() == DeliveryException.Code.COMMITS_LOST)) {
      refusalMessage = String.valueOf(failure.getMessage());
      restartAfterDelay();
    } else {
      terminate(wrapper.getCause());
    }
  }

  private void restartAfterDelay() {
    endSubscription();
    isStateCurrent = false;
    retryTimeMs = role.getTimeMs() + RETRY_INTERVAL_MS;
  }

  private void endSubscription() {
    queue.entries.forEach(this::refuseIfClaimed);
    queue = new CommandQueue(group, options.resourceFilter(), 0);
    if (subscription != null) {
      subscription.cancel();
      subscription = null;
    }
    if (deferredDelivery != null) {
      environment.scheduler().execute(deferredDelivery);
      deferredDelivery = null;
    }
  }

  /** Only this process could start the command, so it knows that the command never runs. */
  private void refuseIfClaimed(CommandQueue.Entry entry) {
    if (entry.phase == CommandQueue.Phase.CLAIMED) {
      finishEntry(entry, CommandResult.ofRefused("its instance lost its epoch before it started"));
    }
  }

  private void startCommands(FailoverState state) {
    if (!role.isActive()) {
      queue.entries.forEach(this::refuseIfClaimed);
      return;
    }
    for (CommandQueue.Entry entry : queue.entries) {
      if (entry.cursor > state.getClaimedCursor()) {
        break;
      }
      if (entry.phase == CommandQueue.Phase.UNCLAIMED) {
        classifyEntry(entry, state);
      }
      if (entry.phase == CommandQueue.Phase.CLAIMED
          && (options.acknowledgesBlocks()
              || gate.isOpen(group, entry.command.resource(), entry.id.commitTimestamp()))
          && busyResources.add(entry.command.resource())) {
        startCommand(entry, state);
      }
    }
  }

  private void classifyEntry(CommandQueue.Entry entry, FailoverState state) {
    if (entry.id.commitTimestamp() <= state.getMaxRestoredTimestamp()) {
      finishEntry(entry, CommandResult.ofUnknown("it may have run before a restore of the group"));
    } else if (entry.cursor <= state.getInheritedCursor()) {
      finishEntry(entry, CommandResult.ofUnknown("an instance claimed it, and did not report"));
    } else {
      entry.phase = CommandQueue.Phase.CLAIMED;
    }
  }

  private void startCommand(CommandQueue.Entry entry, FailoverState state) {
    entry.phase = CommandQueue.Phase.RUNNING;
    commandStartTimeMs = role.getTimeMs();
    String resource = entry.command.resource();
    var command =
        new ClaimedCommand(
            entry.id, entry.decision, resource, entry.command.command(), createToken(state));
    var unused =
        handler
            .apply(command)
            .thenAcceptAsync(
                result -> {
                  busyResources.remove(resource);
                  finishEntry(entry, result);
                  advance();
                },
                environment.scheduler()::execute);
  }

  private void finishEntry(CommandQueue.Entry entry, CommandResult result) {
    entry.phase = CommandQueue.Phase.DONE;
    addReport(entry.id, result, new CompletableFuture<>());
  }

  private void sendUpdateIfDue(@Nullable FailoverState state) {
    FailoverUpdate.Builder update;
    if (state == null || !isStateCurrent) {
      update = role.startUpdate(FailoverAction.FAILOVER_READ);
    } else if (role.isActive()) {
      update = createAdvance(state);
    } else {
      boolean hasWork = state.getInstanceId() == 0 || queue.hasWorkAfter(state.getFinishedCursor());
      FailoverAction action =
          role.selectStandbyAction(hasWork && !isClosing && subscription != null);
      update =
          action == null && reports.isEmpty()
              ? null
              : role.startUpdate(Objects.requireNonNullElse(action, FailoverAction.FAILOVER_READ));
    }
    if (update != null) {
      sendUpdate(update);
    }
  }

  private FailoverUpdate.@Nullable Builder createAdvance(FailoverState state) {
    FailoverUpdate.Builder update = role.startUpdate(FailoverAction.FAILOVER_ADVANCE);
    // A command is finished only together with its report, or after it.
    if (reports.size() <= Limits.MAX_REPORTS_PER_UPDATE) {
      update
          .setFinishedCursor(queue.findFinishedCursor())
          .setClaimedCursor(queue.findCursorAfter(isClosing ? 0 : options.maxClaimedCommands()));
      if (isClosing && busyResources.isEmpty()) {
        return update.setAction(FailoverAction.FAILOVER_RELEASE);
      }
    }
    boolean isHeartbeatDue =
        queue.hasWorkAfter(state.getFinishedCursor())
            && role.getTimeMs() - sendTimeMs >= FailoverRole.HEARTBEAT_INTERVAL_MS;
    boolean hasCommands = !queue.entries.isEmpty();
    boolean isDue =
        !reports.isEmpty()
            || isHeartbeatDue
            || (queue.hasZoneMoveAfter(state.getFinishedCursor())
                && update.getFinishedCursor() > state.getFinishedCursor())
            || queue.hasUnclaimedThrough(update.getClaimedCursor())
            || (hasCommands && queue.entries.getFirst().cursor <= update.getFinishedCursor());
    return isDue ? update : null;
  }

  private void sendUpdate(FailoverUpdate.Builder update) {
    reports.stream()
        .limit(Limits.MAX_REPORTS_PER_UPDATE)
        .forEach(queued -> update.addReports(queued.report()));
    sendTimeMs = role.getTimeMs();
    pendingUpdate = streams.getFailoverChannel().submitUpdate(group, update.build());
    var unused =
        pendingUpdate.whenCompleteAsync(
            (result, failure) -> {
              pendingUpdate = null;
              if (failure == null) {
                onUpdateCertified(update, result.getState());
              } else if (failure instanceof RefusalException refusal) {
                onUpdateRefused(refusal);
              }
              advance();
            },
            environment.scheduler()::execute);
  }

  private void onUpdateCertified(FailoverUpdate.Builder update, FailoverState state) {
    role.onOwnResult(state);
    isStateCurrent = true;
    refusalMessage = "";
    for (int index = 0; index < update.getReportsCount(); index++) {
      reports.removeFirst().certification().complete(null);
    }
    if (update.getAction() != FailoverAction.FAILOVER_TAKE_OVER) {
      return;
    }
    if (role.isActive()) {
      LOGGER.info("Active in group={} with fencing token {}", group, createToken(state));
    } else if (state.getInstanceId() == 0) {
      refusalMessage = "a reservation from before the group's restore is unsettled";
      retryTimeMs = role.getTimeMs() + RETRY_INTERVAL_MS;
    }
  }

  private void onUpdateRefused(RefusalException refusal) {
    refusalMessage = String.valueOf(refusal.getMessage());
    retryTimeMs = role.getTimeMs() + RETRY_INTERVAL_MS;
    ErrorCode code = refusal.getRefusal().getCode();
    if (code == ErrorCode.INVALID_ARGUMENT || code == ErrorCode.PERMISSION_DENIED) {
      terminate(
          new DeliveryException(DeliveryException.Code.PERMISSION_DENIED, group, refusalMessage));
    }
  }

  private void updateStatus(@Nullable FailoverState state) {
    status =
        new CommandExecutor.Status(
            Optional.ofNullable(role.isActive() ? state : null).map(GroupExecutor::createToken),
            state == null ? 0 : CommandCursors.getCoveredSequence(state.getFinishedCursor()),
            describeStall());
  }

  private Optional<String> describeStall() {
    if (!isVersionSupported()) {
      return Optional.of(ProtocolVersion.V4.describeRequirement("a command executor"));
    }
    if (!refusalMessage.isEmpty()) {
      return Optional.of(refusalMessage);
    }
    if (pendingUpdate != null && role.getTimeMs() - sendTimeMs >= STALL_TIMEOUT_MS) {
      return Optional.of("group=" + group + " has not ordered this instance's last update");
    }
    if (role.isActive()
        && !busyResources.isEmpty()
        && role.getTimeMs() - commandStartTimeMs >= STALL_TIMEOUT_MS
        && queue.exceedsClaimLimit(options.maxClaimedCommands())) {
      return Optional.of(
          "maxClaimedCommands=%d commands run or wait on resources such as %s, so no later one starts"
              .formatted(options.maxClaimedCommands(), Collections.min(busyResources)));
    }
    return Optional.ofNullable(subscription).flatMap(current -> current.getStatus().stallCause());
  }

  private static FencingToken createToken(FailoverState state) {
    return new FencingToken(state.getRestartEpoch(), state.getEpoch());
  }
}
