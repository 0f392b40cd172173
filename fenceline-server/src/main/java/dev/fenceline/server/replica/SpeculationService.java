package dev.fenceline.server.replica;

import dev.fenceline.consensus.Consensus;
import dev.fenceline.engine.StateMachine;
import dev.fenceline.engine.provisional.ProvisionalStore;
import dev.fenceline.engine.query.Barrier;
import dev.fenceline.engine.query.LaunchBarrier;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.SharedCapacity;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.PartRecords;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Launch;
import dev.fenceline.protocol.wire.LaunchAnswer;
import dev.fenceline.protocol.wire.LaunchBatch;
import dev.fenceline.protocol.wire.LaunchReply;
import dev.fenceline.protocol.wire.Refusal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stores launched parts, and after the read barrier runs and acknowledges them. The answers to one
 * batch of launches share one message, unless one of them is slow.
 */
final class SpeculationService {
  /**
   * How long ready answers wait for the rest of their batch, and a launch before it is reported as
   * pending.
   */
  private static final long MAX_REPLY_DELAY_NANOS = 60_000_000;

  /**
   * A launch that waits this long is decoded, in case only a hash collision blocks it. It exceeds
   * the usual wait in an overloaded group, whose load the decoding would raise.
   */
  private static final long COLLISION_TIMEOUT_NANOS = 1_000_000_000;

  /** For the launches of all coordinators at the read barrier. */
  private static final long MAX_WAITING_BYTES = 20 << 20;

  private static final long RESERVED_WAITING_BYTES = 4 << 20;

  /** The answers to one batch of launches. */
  private static final class ReplyBuffer {
    final Connection connection;
    final long arrivalNanos;
    final boolean areHintsRequested;
    final List<LaunchAnswer> answers = new ArrayList<>();
    int unansweredCount;

    ReplyBuffer(
        Connection connection, long arrivalNanos, int launchCount, boolean areHintsRequested) {
      this.areHintsRequested = areHintsRequested;
      this.connection = connection;
      this.arrivalNanos = arrivalNanos;
      this.unansweredCount = launchCount;
    }
  }

  private final FileWithdrawals withdrawals;
  private final Environment environment;

  private final Consensus consensus;
  private final ExecutionChain chain;
  private final RestoreStatus restoreStatus;
  private final ReadBarrier readBarrier;
  private final ProvisionalStore provisional;
  private final DiskReserve diskReserve;
  private final LaunchThrottle throttle;

  /** Launches that are stored and have not run. */
  private final SliceQueue queue;

  private final PageLoadQueue pageLoads;

  /** Buffers with unsent answers. */
  private final Set<ReplyBuffer> filledBuffers = new LinkedHashSet<>();

  private final SharedCapacity<Principal> waitingBytes =
      new SharedCapacity<>(MAX_WAITING_BYTES, RESERVED_WAITING_BYTES);
  private long refusalCount;

  SpeculationService(
      Environment environment,
      Consensus consensus,
      ExecutionChain chain,
      BackgroundExecution background,
      ReadBarrier readBarrier,
      ProvisionalStore provisional,
      DiskReserve diskReserve,
      RestoreStatus restoreStatus,
      FileWithdrawals withdrawals) {
    this.withdrawals = withdrawals;
    this.diskReserve = diskReserve;
    this.restoreStatus = restoreStatus;
    this.environment = environment;

    this.consensus = consensus;
    this.chain = chain;
    this.readBarrier = readBarrier;
    this.provisional = provisional;
    this.queue =
        new SliceQueue(
            slice -> environment.scheduler().execute(() -> background.runWhenIdle(slice)),
            this::sendReplies);
    this.throttle =
        new LaunchThrottle(
            (int) environment.config().getSetting(Setting.LAUNCH_RATE_FLOOR),
            environment.scheduler().getMonotonicNanos());
    this.pageLoads =
        new PageLoadQueue(
            environment.scheduler(),
            turn ->
                background.runWhenIdle(
                    () -> {
                      turn.run();
                      sendReplies();
                    }),
            environment.config().getSetting(Setting.PAGE_LOAD_RATE));
  }

  void onTick(long nowNanos) {
    throttle.onTick(nowNanos);
    queue.onTick();
    sendReplies();
  }

  void onLaunchBatch(Connection connection, LaunchBatch batch) {
    Principal coordinator = connection.getPeer();
    if (coordinator.role() == Principal.Role.COORDINATOR) {
      consensus.recordClientBytes(coordinator, batch.getSerializedSize());
      provisional.withdrawBranches(coordinator.index(), batch.getWithdrawnBranchIds());
    }
    List<Launch> launches = batch.getLaunchesList();
    ReplyBuffer buffer =
        new ReplyBuffer(
            connection,
            environment.scheduler().getMonotonicNanos(),
            launches.size(),
            areHintsRequested(batch));
    WaitingLaunches waiter = new WaitingLaunches(buffer);
    for (Launch launch : launches) {
      if (waiter.isFull()) {
        queue.addJob(coordinator.index(), waiter);
        waiter = new WaitingLaunches(buffer);
      }
      try {
        waiter.addLaunch(admitLaunch(coordinator, launch, buffer.arrivalNanos));
      } catch (RefusalException exception) {
        refuseLaunch(buffer, launch.getLaunchId(), exception.getRefusal());
      }
    }
    if (!waiter.launches.isEmpty()) {
      queue.addJob(coordinator.index(), waiter);
    }
    sendReplies();
  }

  /** Fences the provisional store, and drops the launches that are not yet answered. */
  void enterEpoch(long epoch) {
    provisional.enterEpoch(epoch);
    throttle.enterEpoch();
    queue.clear();
    pageLoads.clear();
    readBarrier.dropWaiters(WaitingLaunches.class::isInstance);
    filledBuffers.clear();
  }

  /** Sends the buffers that are complete or overdue, together for each connection. */
  void sendReplies() {
    if (filledBuffers.isEmpty()) {
      return;
    }
    long now = environment.scheduler().getMonotonicNanos();
    Map<Connection, List<LaunchAnswer>> replies = new LinkedHashMap<>();
    for (Iterator<ReplyBuffer> iterator = filledBuffers.iterator(); iterator.hasNext(); ) {
      ReplyBuffer buffer = iterator.next();
      if (buffer.unansweredCount == 0 || now - buffer.arrivalNanos > MAX_REPLY_DELAY_NANOS) {
        replies.computeIfAbsent(buffer.connection, _ -> new ArrayList<>()).addAll(buffer.answers);
        buffer.answers.clear();
        iterator.remove();
      }
    }
    replies.forEach(this::sendAnswers);
  }

  private void sendAnswers(Connection connection, List<LaunchAnswer> answers) {
    long groupClockMs = chain.getGroupClockMs(environment.scheduler().getWallClockMillis());
    for (int start = 0; start < answers.size(); start += Limits.MAX_LAUNCHES_PER_BATCH) {
      int end = Math.min(start + Limits.MAX_LAUNCHES_PER_BATCH, answers.size());
      LaunchReply.Builder reply =
          LaunchReply.newBuilder()
              .setEpoch(consensus.getEpoch())
              .setGroupClockMs(groupClockMs)
              .setIsDiskShareExhausted(diskReserve.isShareExhausted(connection.getPeer()))
              .addAllAnswers(answers.subList(start, end));
      connection.send(Frame.newBuilder().setLaunchReply(reply).build());
    }
  }

  long getRefusalCount() {
    return refusalCount;
  }

  private boolean areHintsRequested(LaunchBatch batch) {
    int mask = batch.getHintlessReplicaMask();
    return (mask & 1 << environment.keyring().getPrincipal().index()) == 0
        || Integer.bitCount(mask) > Quorums.GROUP_SIZE - Quorums.WEAK_QUORUM;
  }

  /** Stores a launch at once, so that a proposal finds its parts. */
  private StoredLaunch admitLaunch(Principal coordinator, Launch launch, long nowNanos)
      throws RefusalException {
    if (coordinator.role() != Principal.Role.COORDINATOR) {
      throw new RefusalException(
          ErrorCode.PERMISSION_DENIED, coordinator + " is not a coordinator");
    }
    checkActive();
    ReadBarrier.checkCapacity(waitingBytes, coordinator);
    PartRecords parsed;
    try {
      parsed = new PartRecords(launch.getPartRecords());
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(exception);
    }
    withdrawals.checkLaunch(coordinator, parsed);
    throttle.admitLaunch(
        coordinator.index(),
        launch.getLaunchId(),
        parsed.countEffects(),
        queue.getOccupancy(coordinator.index()),
        nowNanos);
    int[] rivalHoldCounts = {};
    if (parsed.getRecordCount() > 0) {
      provisional.checkQuota(coordinator.index());
      rivalHoldCounts = provisional.storeLaunch(coordinator.index(), parsed);
    }
    return new StoredLaunch(launch.getLaunchId(), parsed, rivalHoldCounts);
  }

  private void checkActive() throws RefusalException {
    if (!consensus.isActive()) {
      throw new RefusalException(ErrorCode.UNAVAILABLE, "the replica is recovering");
    }
    restoreStatus.checkNotSuspended();
  }

  private void refuseLaunch(ReplyBuffer buffer, long launchId, Refusal refusal) {
    refusalCount++;
    buffer.unansweredCount--;
    addAnswer(buffer, LaunchAnswer.newBuilder().setLaunchId(launchId).setRefusal(refusal).build());
  }

  private void addAnswer(ReplyBuffer buffer, LaunchAnswer answer) {
    if (buffer.answers.isEmpty()) {
      filledBuffers.add(buffer);
    }
    buffer.answers.add(answer);
  }

  /**
   * Launches of one batch that share a barrier. Their answers would wait for each other anyway, and
   * running them together saves cache misses on their common resources.
   */
  private final class WaitingLaunches extends ReadBarrier.Waiter implements SliceQueue.Job {
    /** An element is null once another waiter has its launch. */
    private final List<@Nullable StoredLaunch> launches = new ArrayList<>();

    private final ReplyBuffer buffer;
    private @Nullable LaunchBarrier launchBarrier;
    private int launchByteCount;
    private boolean isReportedPending;

    WaitingLaunches(ReplyBuffer buffer) {
      super(buffer.connection, waitingBytes);
      this.buffer = buffer;
    }

    void addLaunch(StoredLaunch launch) {
      launches.add(launch);
      launchByteCount += launch.computeByteCount();
    }

    boolean isFull() {
      return launches.size() == LaunchBarrier.MAX_LAUNCH_COUNT
          || launchByteCount >= SliceQueue.SLICE_BYTES;
    }

    @Override
    public int getByteCount() {
      return launchByteCount;
    }

    @Override
    public void runJob() {
      try {
        checkActive();
        readBarrier.addWaiter(this, launchByteCount);
      } catch (RefusalException exception) {
        sendRefusal(exception.getRefusal());
      }
    }

    @Override
    Barrier createBarrier(StateMachine engine) {
      launches.removeIf(Objects::isNull);
      List<PartRecords> records = new ArrayList<>(launches.size());
      for (StoredLaunch launch : launches) {
        records.add(Objects.requireNonNull(launch).records);
      }
      launchBarrier = engine.createLaunchBarrier(records);
      return launchBarrier;
    }

    /** The parts run after the barrier, since their hints must see the planner's last commit. */
    @Override
    void captureAnswer(StateMachine engine) {

      int coordinator = connection.getPeer().index();
      long startNanos = environment.scheduler().getMonotonicNanos();
      long startLoadCount = engine.getPageLoadCount();
      pageLoads.recordJob(coordinator, startLoadCount, startNanos);
      if (!buffer.areHintsRequested && !pageLoads.isPrefetching(startNanos)) {
        return;
      }
      WaitingLaunches deferred = pageLoads.mayRun(coordinator) ? null : new WaitingLaunches(buffer);
      for (int index = 0; index < launches.size(); index++) {
        StoredLaunch launch = launches.get(index);
        if (launch != null && deferred != null) {
          deferred.addLaunch(launch);
          launches.set(index, null);
        } else if (launch != null) {
          launch.runParts(engine, connection.getPeer(), buffer.areHintsRequested);
          long loadCount = engine.getPageLoadCount() - startLoadCount;
          if (loadCount >= PageLoadQueue.MAX_PAGE_LOADS_PER_JOB) {
            pageLoads.recordSlowJob(coordinator, startNanos, loadCount);
            deferred = new WaitingLaunches(buffer);
          }
        }
      }
      if (deferred != null) {
        deferred.awaitPageLoads();
      }
    }

    private void awaitPageLoads() {
      if (!launches.isEmpty() && !pageLoads.tryAddJob(connection.getPeer().index(), this)) {
        sendRefusal(
            new RefusalException(
                    ErrorCode.RESOURCE_EXHAUSTED,
                    connection.getPeer()
                        + " has too many launches that wait for reads of lease pages")
                .getRefusal());
      }
    }

    @Override
    void sendAnswer() {
      for (StoredLaunch launch : launches) {
        if (launch != null) {
          finishLaunch(launch, launch.getRefusal());
        }
      }
    }

    @Override
    void sendRefusal(Refusal cause) {
      for (StoredLaunch launch : launches) {
        if (launch != null) {
          finishLaunch(launch, cause);
        }
      }
    }

    /** Separates the launches that wait only for the others, and reports the rest as pending. */
    @Override
    void onDelayed() {
      long delayNanos = environment.scheduler().getMonotonicNanos() - buffer.arrivalNanos;
      if (delayNanos <= MAX_REPLY_DELAY_NANOS) {
        return;
      }
      long blockedMask =
          Objects.requireNonNull(launchBarrier)
              .findBlockedLaunches(delayNanos > COLLISION_TIMEOUT_NANOS);
      WaitingLaunches cleared = new WaitingLaunches(buffer);
      for (int index = 0; index < launches.size(); index++) {
        StoredLaunch launch = launches.get(index);
        if (launch != null && (blockedMask & 1L << index) == 0) {
          cleared.addLaunch(launch);
          launches.set(index, null);
        } else if (launch != null && !isReportedPending) {
          addAnswer(
              buffer,
              LaunchAnswer.newBuilder().setLaunchId(launch.id).setIsBarrierPending(true).build());
        }
      }
      isReportedPending = true;
      if (!cleared.launches.isEmpty()) {
        readBarrier.addClearedWaiter(cleared, this, cleared.launchByteCount);
      }
    }

    private void finishLaunch(StoredLaunch launch, @Nullable Refusal cause) {
      if (cause == null) {
        buffer.unansweredCount--;
        addAnswer(buffer, launch.createAcknowledgement());
      } else {
        provisional.withdrawLaunch(connection.getPeer().index(), launch.records);
        refuseLaunch(buffer, launch.id, cause);
      }
    }
  }
}
