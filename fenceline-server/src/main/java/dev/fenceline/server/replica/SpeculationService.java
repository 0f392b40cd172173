package dev.fenceline.server.replica;

import dev.fenceline.consensus.Consensus;
import dev.fenceline.engine.StateMachine;
import dev.fenceline.engine.provisional.ProvisionalStore;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.PartRecords;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Launch;
import dev.fenceline.protocol.wire.LaunchAnswer;
import dev.fenceline.protocol.wire.LaunchBatch;
import dev.fenceline.protocol.wire.LaunchReply;
import dev.fenceline.protocol.wire.PartHint;
import dev.fenceline.protocol.wire.Refusal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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

  private static final int BYTES_PER_LAUNCH = 256;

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

  private final Environment environment;

  private final Consensus consensus;
  private final ExecutionChain chain;
  private final RestoreStatus restoreStatus;
  private final ReadBarrier readBarrier;
  private final ProvisionalStore provisional;
  private final LaunchThrottle throttle;

  /** Launches that are stored and have not run. */
  private final SliceQueue queue;

  /** Buffers with unsent answers. */
  private final Set<ReplyBuffer> filledBuffers = new LinkedHashSet<>();

  private long refusalCount;

  SpeculationService(
      Environment environment,
      Consensus consensus,
      ExecutionChain chain,
      BackgroundExecution background,
      ReadBarrier readBarrier,
      ProvisionalStore provisional,
      RestoreStatus restoreStatus) {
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
  }

  void onTick(long nowNanos) {
    throttle.onTick(nowNanos);
    queue.onTick();
    sendReplies();
  }

  void onLaunchBatch(Connection connection, LaunchBatch batch) {
    Principal coordinator = connection.getPeer();
    if (coordinator.role() == Principal.Role.COORDINATOR) {
      provisional.withdrawBranches(coordinator.index(), batch.getWithdrawnBranchIds());
    }
    List<Launch> launches = batch.getLaunchesList();
    ReplyBuffer buffer =
        new ReplyBuffer(
            connection,
            environment.scheduler().getMonotonicNanos(),
            launches.size(),
            areHintsRequested(batch));
    for (Launch launch : launches) {
      try {
        admitLaunch(coordinator, launch, buffer);
      } catch (RefusalException exception) {
        refuseLaunch(buffer, launch.getLaunchId(), exception.getRefusal());
      }
    }
    sendReplies();
  }

  /** Fences the provisional store, and drops the launches that are not yet answered. */
  void enterEpoch(long epoch) {
    provisional.enterEpoch(epoch);
    throttle.enterEpoch();
    queue.clear();
    readBarrier.dropWaiters(WaitingLaunch.class::isInstance);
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

  /** Stores a launch at once, so that a proposal finds its parts, and queues its run. */
  private void admitLaunch(Principal coordinator, Launch launch, ReplyBuffer buffer)
      throws RefusalException {
    if (coordinator.role() != Principal.Role.COORDINATOR) {
      throw new RefusalException(
          ErrorCode.PERMISSION_DENIED, coordinator + " is not a coordinator");
    }
    checkActive();
    readBarrier.checkCapacity(coordinator);
    PartRecords parsed;
    try {
      parsed = new PartRecords(launch.getPartRecords());
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(exception);
    }
    throttle.admitLaunch(
        coordinator.index(),
        launch.getLaunchId(),
        parsed.countEffects(),
        queue.getOccupancy(coordinator.index()),
        buffer.arrivalNanos);
    WaitingLaunch waiter = new WaitingLaunch(launch.getLaunchId(), parsed, buffer);
    if (parsed.getRecordCount() > 0) {
      provisional.checkQuota(coordinator.index());
      waiter.rivalHoldCounts = provisional.storeLaunch(coordinator.index(), parsed);
    }
    queue.addJob(coordinator.index(), waiter);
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

  private final class WaitingLaunch extends ReadBarrier.Waiter implements SliceQueue.Job {
    private final long launchId;
    private final PartRecords launch;
    private final ReplyBuffer buffer;
    private int[] rivalHoldCounts = {};

    /** The result of each part; empty unless the client asked this replica for hints. */
    private @Nullable EffectFailure[] failures = {};

    private boolean isReportedPending;

    WaitingLaunch(long launchId, PartRecords launch, ReplyBuffer buffer) {
      super(buffer.connection);
      this.launchId = launchId;
      this.launch = launch;
      this.buffer = buffer;
    }

    @Override
    public int getByteCount() {
      return BYTES_PER_LAUNCH + launch.getBytes().length;
    }

    @Override
    public void runJob() {
      try {
        checkActive();
        readBarrier.addWaiter(this, getByteCount());
      } catch (RefusalException exception) {
        sendRefusal(exception.getRefusal());
      }
    }

    @Override
    StateMachine.Barrier createBarrier(StateMachine engine) throws RefusalException {
      return engine.createLaunchBarrier(connection.getPeer(), launch);
    }

    /** The parts run after the barrier, since their hints must see the planner's last commit. */
    @Override
    void captureAnswer(StateMachine engine) throws RefusalException {
      if (buffer.areHintsRequested) {
        failures = engine.speculateParts(connection.getPeer(), launch.listParts());
      }
    }

    @Override
    void sendAnswer() {
      LaunchAnswer.Builder answer = LaunchAnswer.newBuilder().setLaunchId(launchId);
      for (int index = 0; index < failures.length; index++) {
        PartHint.Builder hint = PartHint.newBuilder().setRivalHoldCount(rivalHoldCounts[index]);
        EffectFailure failure = failures[index];
        answer.addHints(failure == null ? hint : hint.setFailure(failure));
      }
      buffer.unansweredCount--;
      addAnswer(buffer, answer.build());
    }

    @Override
    void sendRefusal(Refusal cause) {
      provisional.withdrawLaunch(connection.getPeer().index(), launch);
      refuseLaunch(buffer, launchId, cause);
    }

    @Override
    void onDelayed() {
      if (!isReportedPending
          && environment.scheduler().getMonotonicNanos() - buffer.arrivalNanos
              > MAX_REPLY_DELAY_NANOS) {
        isReportedPending = true;
        addAnswer(
            buffer,
            LaunchAnswer.newBuilder().setLaunchId(launchId).setIsBarrierPending(true).build());
      }
    }
  }
}
