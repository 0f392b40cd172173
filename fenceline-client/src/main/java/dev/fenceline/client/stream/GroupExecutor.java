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
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.CommandScope;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.FailoverAction;
import dev.fenceline.protocol.wire.FailoverResult;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.FailoverUpdate;
import dev.fenceline.protocol.wire.ReasonCode;
import java.util.Collections;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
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

  /** A group and this process learn of a membership change at different times. */
  private static final long DENIAL_TIMEOUT_MS = 5_000;

  /** Acknowledged blocks are delivered again, since the group's cursors decide what runs. */
  private static final StreamMode MODE =
      new StreamMode(true, Long.MAX_VALUE, Long.MAX_VALUE, /* needsEveryEffect= */ false);

  final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final Environment environment;
  private final StreamConsumer streams;
  private final MovedCommandGate gate;
  private final int group;
  private final ExecutorOptions options;
  private final Function<ClaimedCommand, CompletableFuture<CommandResult>> handler;
  private final FailoverRole role;
  private final Consumer<DeliveryException> conflictListener;
  private final ReportQueue reports = new ReportQueue();
  private final Set<String> busyResources = new HashSet<>();

  private CommandQueue queue;

  /** Null while this instance is not active. */
  private @Nullable EpochClaims claims;

  /** The restart epoch in which the last command was delivered. */
  private long commandRestartEpoch = Long.MAX_VALUE;

  private @Nullable GroupSubscription subscription;
  private long subscribedRestartEpoch;
  private long subscribedSequence;

  /** The subscription's next handler call, which waits while the queue is full. */
  private @Nullable Runnable deferredDelivery;

  private @Nullable CompletableFuture<FailoverResult> pendingUpdate;

  /** It has returned claims, which no later update would return again, so it is repeated. */
  private FailoverUpdate.@Nullable Builder refusedUpdate;

  private long sendTimeMs;
  private long retryTimeMs;
  private long commandStartTimeMs;

  /** The first command that waits for another shared consumer's claim, and since when. */
  private CommandQueue.@Nullable Entry contestedCommand;

  private long contestStartTimeMs;

  /** Whether the last own result follows the end of the last subscription. */
  private boolean isStateCurrent;

  /** Whether the last own result has this instance's scope, which the group has then recorded. */
  private boolean isAdmitted;

  /** The membership generation for which {@link #memberChangeCount} is computed. */
  private int countedGeneration;

  private long memberChangeCount;

  /** The member change count when the last certified update was sent. */
  private long declaredChangeCount;

  /** The member change count at the last denial, and the first denial's time under that count. */
  private long deniedChangeCount;

  private long denialStartTimeMs;
  private boolean isDenialFinal;
  private boolean isClosing;
  private boolean hasConflict;
  private String refusalMessage = "";
  private volatile CommandExecutor.Status status =
      new CommandExecutor.Status(Optional.empty(), 0, Optional.empty());

  GroupExecutor(
      Environment environment,
      StreamConsumer streams,
      MovedCommandGate gate,
      int group,
      ExecutorOptions options,
      Function<ClaimedCommand, CompletableFuture<CommandResult>> handler,
      Consumer<DeliveryException> conflictListener) {
    this.conflictListener = conflictListener;
    this.environment = environment;
    this.streams = streams;
    this.gate = gate;
    this.group = group;
    this.options = options;
    this.handler = handler;
    this.role = new FailoverRole(environment, options.sharedConsumer());
    this.queue = new CommandQueue(group, options.resourceFilter(), 0);
    this.retryTimeMs = role.getTimeMs();
    this.commandStartTimeMs = role.getTimeMs();
  }

  CommandExecutor.Status getStatus() {
    return status;
  }

  /** Returns whether the group refuses this instance, and no membership change explains it. */
  boolean hasFinalDenial() {
    return hasConflict && isDenialFinal && deniedChangeCount == getMemberChangeCount();
  }

  /** Returns the number of membership changes that name this consumer. */
  private long getMemberChangeCount() {
    ClusterConfig config = environment.config();
    if (config.getGeneration() != countedGeneration) {
      countedGeneration = config.getGeneration();
      memberChangeCount = config.log().countChangesOf(environment.keyring().getPrincipal());
    }
    return memberChangeCount;
  }

  /** A group forgets an instance that leaves it, and takes it for a subscriber if it returns. */
  private boolean mayBeForgotten() {
    return declaresScope() && declaredChangeCount != getMemberChangeCount();
  }

  /** Returns whether the cluster file gives this consumer the group. Any thread may call it. */
  boolean isGranted() {
    ClusterConfig.Member self =
        environment.config().members().get(environment.keyring().getPrincipal());
    return self != null && self.consumedGroups().contains(group);
  }

  /** The connections also bring a switch of the protocol version. */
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
    reports.addResult(ReportQueue.NO_CURSOR, id, result, certification);
  }

  /** Claims nothing more, and terminates once the claimed commands are reported or returned. */
  void startClosing() {
    isClosing = true;
    advance();
  }

  void terminate(@Nullable Throwable failure) {
    endSubscription();
    if (pendingUpdate != null) {
      pendingUpdate.cancel(false);
    }
    reports.failAll(createEndFailure());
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
    if (state != null && hasScope(state) && state.getScope() != getScope()) {
      // Its cursors say nothing about this instance's commands.
      endSubscription();
      state = null;
    }
    if (state != null && mayHaveLostCommands(state)) {
      terminate(
          new DeliveryException(
              DeliveryException.Code.COMMITS_LOST,
              group,
              "a restore may have lost commands that have run, and a retry of their decisions would"
                  + " run them again; reconcile the equipment, then restart this executor"));
      return;
    }
    if (state != null) {
      gate.recordState(group, state);
      updateSubscription(state);
      startCommands(state);
    }
    boolean isReleased =
        reports.isEmpty() && !role.isActive() && (state == null || pendingUpdate == null);
    if (isClosing && busyResources.isEmpty() && (isReleased || hasConflict)) {
      terminate(null);
    } else if (pendingUpdate == null
        && role.getTimeMs() >= retryTimeMs
        && isVersionSupported()
        && (isGranted() || !hasConflict)) {
      sendUpdateIfDue(state);
    }
    updateStatus(state);
  }

  private boolean isVersionSupported() {
    return environment.config().getProtocolVersion().hasConsumerFailover();
  }

  private boolean declaresScope() {
    return environment.config().getProtocolVersion().replicatesConsumerRoles();
  }

  private CommandScope getScope() {
    return options.hasResourceFilter() ? CommandScope.SCOPE_FILTERED : CommandScope.SCOPE_ALL;
  }

  /** Returns whether the group has produced {@code state} under protocol version 5 or later. */
  private static boolean hasScope(FailoverState state) {
    return state.getScope() != CommandScope.SCOPE_UNDECLARED;
  }

  /** Release 0.3.0 can accept a restore under version 4, and the group then holds no executor. */
  private boolean mayHaveLostCommands(FailoverState state) {
    return !hasScope(state) && commandRestartEpoch < state.getRestartEpoch();
  }

  private void updateSubscription(FailoverState state) {
    if (subscription != null && subscribedRestartEpoch != state.getRestartEpoch()) {
      endSubscription();
    }
    long finishedSequence = CommandCursors.getCoveredSequence(state.getFinishedCursor());
    if (subscription == null && isStateCurrent) {
      subscribe(new Position(group, finishedSequence, state.getRestartEpoch(), ""));
    }
    queue.removeThrough(state.getFinishedCursor());
    // The start has the restart epoch even for a kept block, so it can rank above the first
    // delivery.
    if (subscription != null
        && options.acknowledgesBlocks()
        && !mayBeForgotten()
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
    claims = null;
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
        commandRestartEpoch = subscribedRestartEpoch;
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
    } else if (wrapper.getCause() instanceof DeliveryException failure
        && failure.getCode() == DeliveryException.Code.PERMISSION_DENIED) {
      refusalMessage = String.valueOf(failure.getMessage());
      onDenied(failure, DENIAL_TIMEOUT_MS);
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
    claims = null;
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
      entry.finish(
          reports, CommandResult.ofRefused("its instance lost its epoch before it started"));
    }
  }

  private void startCommands(FailoverState state) {
    if (claims != null && (!role.isActive() || claims.getEpoch() != state.getEpoch())) {
      queue.entries.forEach(this::refuseIfClaimed);
      claims = null;
    }
    if (!role.isActive() || subscription == null) {
      return;
    }
    if (claims == null) {
      claims = new EpochClaims(queue, reports, state);
    }
    claims.applyState(state);
    if (!Objects.equals(contestedCommand, claims.findContestedCommand())) {
      contestedCommand = claims.findContestedCommand();
      contestStartTimeMs = role.getTimeMs();
    }
    if (isClosing && hasScope(state)) {
      return;
    }
    for (CommandQueue.Entry entry : queue.entries) {
      if (entry.cursor > state.getClaimedCursor()) {
        break;
      }
      if (entry.phase == CommandQueue.Phase.CLAIMED
          && !busyResources.contains(entry.command.resource())
          && gate.isOpen(group, entry.command.resource(), entry.id.commitTimestamp())) {
        startCommand(entry, state);
      }
    }
  }

  private void startCommand(CommandQueue.Entry entry, FailoverState state) {
    entry.phase = CommandQueue.Phase.RUNNING;
    commandStartTimeMs = role.getTimeMs();
    String resource = entry.command.resource();
    busyResources.add(resource);
    var command =
        new ClaimedCommand(
            entry.id, entry.decision, resource, entry.command.command(), createToken(state));
    var unused =
        handler
            .apply(command)
            .thenAcceptAsync(
                result -> {
                  busyResources.remove(resource);
                  entry.finish(reports, result);
                  advance();
                },
                environment.scheduler()::execute);
  }

  private void sendUpdateIfDue(@Nullable FailoverState state) {
    FailoverUpdate.Builder update;
    if (refusedUpdate != null) {
      update = refusedUpdate.clearReports();
      refusedUpdate = null;
    } else if (state == null
        || !isStateCurrent
        || (declaresScope() && !isAdmitted)
        || mayBeForgotten()) {
      update = role.startUpdate(FailoverAction.FAILOVER_READ);
    } else if (claims != null) {
      update = createAdvance(claims, state);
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

  private FailoverUpdate.@Nullable Builder createAdvance(EpochClaims active, FailoverState state) {
    FailoverUpdate.Builder update =
        role.startUpdate(FailoverAction.FAILOVER_ADVANCE)
            .setFinishedCursor(queue.findFinishedCursor());
    if (!reports.hasRoomForResults()) {
      // A crash would leave these results unknown too, so they count as claims.
      return update.addAllReturnedCursors(state.getReturnedCursorsList());
    }
    int maxCount = isClosing ? 0 : options.maxClaimedCommands();
    boolean changesClaims =
        hasScope(state)
            ? active.selectClaims(update, state, maxCount)
            : active.selectPrefix(update, maxCount);
    if (isClosing && busyResources.isEmpty() && reports.hasRoomForAll()) {
      return update.setAction(FailoverAction.FAILOVER_RELEASE);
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
            || changesClaims
            || (contestedCommand != null
                && role.getTimeMs() - contestStartTimeMs < STALL_TIMEOUT_MS)
            || (hasCommands && queue.entries.getFirst().cursor <= update.getFinishedCursor());
    return isDue ? update : null;
  }

  private void sendUpdate(FailoverUpdate.Builder update) {
    reports.fillUpdate(update);
    if (declaresScope()) {
      update.setScope(getScope());
    }
    sendTimeMs = role.getTimeMs();
    long changeCount = getMemberChangeCount();
    pendingUpdate = streams.getFailoverChannel().submitUpdate(group, update.build());
    var unused =
        pendingUpdate.whenCompleteAsync(
            (result, failure) -> {
              pendingUpdate = null;
              if (failure == null) {
                declaredChangeCount = changeCount;
                onUpdateCertified(update, result);
              } else if (failure instanceof RefusalException refusal) {
                refusedUpdate = update.getReturnedClaimsCount() > 0 ? update : null;
                onUpdateRefused(refusal);
              }
              advance();
            },
            environment.scheduler()::execute);
  }

  private void onUpdateCertified(FailoverUpdate.Builder update, FailoverResult result) {
    FailoverState state = result.getState();
    role.onOwnResult(state);
    hasConflict = false;
    isStateCurrent = true;
    isAdmitted = state.getScope() == getScope();
    String previousMessage = refusalMessage;
    refusalMessage = "";
    reports.completeBatch();
    if (result.hasConflictingConsumer()) {
      refusalMessage =
          "consumer=%d last ran an executor %s a resource filter, and a group's executors all need one or none; restart it or this instance, or run `fenceline member revoke` if it is gone"
              .formatted(
                  result.getConflictingConsumer(),
                  options.hasResourceFilter() ? "without" : "with");
      if (!refusalMessage.equals(previousMessage)) {
        LOGGER.warn("This instance waits in group={}: {}", group, refusalMessage);
      }
      retryTimeMs = role.getTimeMs() + RETRY_INTERVAL_MS;
      return;
    }
    if (result.hasUnreconciledGroup()) {
      refusalMessage =
          "a restore may have lost commands that have run; reconcile the equipment, then run `fenceline group accept-restore --group %d --commands-reconciled`"
              .formatted(result.getUnreconciledGroup());
      retryTimeMs = role.getTimeMs() + RETRY_INTERVAL_MS;
      return;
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
    var failure =
        new DeliveryException(DeliveryException.Code.PERMISSION_DENIED, group, refusalMessage);
    if (refusal.getReason().getCode() == ReasonCode.SHARED_CONSUMER_UNKNOWN) {
      onDenied(failure, /* timeoutMs= */ 0);
    } else if (code == ErrorCode.PERMISSION_DENIED) {
      onDenied(failure, DENIAL_TIMEOUT_MS);
    } else if (code == ErrorCode.INVALID_ARGUMENT) {
      terminate(failure);
    }
  }

  /** The instance starts no further command in this group, until the group admits it again. */
  private void onDenied(DeliveryException failure, long timeoutMs) {
    if (!hasConflict) {
      LOGGER.error("This instance runs no command in group={}: {}", group, refusalMessage);
    }
    if (!hasConflict || deniedChangeCount != getMemberChangeCount()) {
      deniedChangeCount = getMemberChangeCount();
      denialStartTimeMs = role.getTimeMs();
    }
    isDenialFinal = role.getTimeMs() - denialStartTimeMs >= timeoutMs;
    hasConflict = true;
    restartAfterDelay();
    if (pendingUpdate != null) {
      pendingUpdate.cancel(false);
    }
    conflictListener.accept(failure);
  }

  private void updateStatus(@Nullable FailoverState state) {
    status =
        new CommandExecutor.Status(
            Optional.ofNullable(role.isActive() && !hasConflict ? state : null)
                .map(GroupExecutor::createToken),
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
    if (claims != null
        && !busyResources.isEmpty()
        && role.getTimeMs() - commandStartTimeMs >= STALL_TIMEOUT_MS
        && (claims.isLimitReached() || queue.isFull())) {
      return Optional.of(
          "%s commands run or wait on resources such as %s, so no later one starts"
              .formatted(
                  claims.isLimitReached()
                      ? "maxClaimedCommands=" + options.maxClaimedCommands()
                      : queue.entries.size(),
                  Collections.min(busyResources)));
    }
    if (claims != null
        && contestedCommand != null
        && role.getTimeMs() - contestStartTimeMs >= STALL_TIMEOUT_MS) {
      return Optional.of(
          "another shared consumer's filter selects %s too, and its claim is unfinished; it needs a running instance"
              .formatted(contestedCommand.command.resource()));
    }
    return Optional.ofNullable(subscription).flatMap(current -> current.getStatus().stallCause());
  }

  private static FencingToken createToken(FailoverState state) {
    return new FencingToken(state.getRestartEpoch(), state.getEpoch());
  }
}
