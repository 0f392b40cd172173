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
import dev.fenceline.protocol.runtime.InputFailures;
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
 * Runs launched parts early and acknowledges them after the read barrier. The answers to one batch
 * of launches share one message, unless one of them is slow.
 */
final class SpeculationService {
  /** How long ready answers wait for the rest of their batch, and hints for their barrier. */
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
        refuseLaunch(buffer, launch.getLaunchId(), exception);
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
    throttle.admitLaunch(
        coordinator.index(),
        launch.getLaunchId(),
        queue.getOccupancy(coordinator.index()),
        buffer.arrivalNanos);
    PartRecords parsed;
    try {
      parsed = new PartRecords(launch.getPartRecords());
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(exception);
    }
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

  private void refuseLaunch(ReplyBuffer buffer, long launchId, RefusalException exception) {
    refusalCount++;
    buffer.unansweredCount--;
    addAnswer(
        buffer,
        LaunchAnswer.newBuilder().setLaunchId(launchId).setRefusal(exception.getRefusal()).build());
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
    private @Nullable LaunchEvaluation evaluation;
    private int[] rivalHoldCounts = {};
    private long evaluatedSequence;

    private boolean areHintsSent;

    /** Set if a grant was revoked while the launch waited. */
    private @Nullable Refusal refusal;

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
      InputFailures.runFrameHandler(connection, this::runLaunch);
    }

    private void runLaunch() {
      try {
        checkActive();
        runParts(chain.getEngine());
        readBarrier.addWaiter(this, getByteCount());
      } catch (RefusalException exception) {
        provisional.withdrawLaunch(connection.getPeer().index(), launch);
        refuseLaunch(buffer, launchId, exception);
      }
    }

    private void runParts(StateMachine engine) throws RefusalException {
      evaluation =
          new LaunchEvaluation(
              engine, connection.getPeer(), launch.listParts(), buffer.areHintsRequested);
      evaluatedSequence = chain.getExecutedSequence();
    }

    @Override
    void evaluate(StateMachine engine) {
      try {
        runParts(engine);
      } catch (RefusalException exception) {
        refusal = exception.getRefusal();
      }
    }

    @Override
    boolean tryCapture(StateMachine engine) {
      try {
        return refusal != null || Objects.requireNonNull(evaluation).tryFinish();
      } catch (RefusalException exception) {
        refusal = exception.getRefusal();
        return true;
      }
    }

    @Override
    void release() {
      buffer.unansweredCount--;
      addAnswer(buffer, createAnswer(false));
    }

    @Override
    void onDelayed() {
      if (!areHintsSent
          && evaluatedSequence <= chain.getCommittedSequence()
          && environment.scheduler().getMonotonicNanos() - buffer.arrivalNanos
              > MAX_REPLY_DELAY_NANOS) {
        areHintsSent = true;
        addAnswer(buffer, createAnswer(true));
      }
    }

    private LaunchAnswer createAnswer(boolean isBarrierPending) {
      if (refusal != null) {
        return LaunchAnswer.newBuilder().setLaunchId(launchId).setRefusal(refusal).build();
      }
      LaunchAnswer.Builder answer =
          LaunchAnswer.newBuilder().setLaunchId(launchId).setIsBarrierPending(isBarrierPending);
      Objects.requireNonNull(evaluation).addHints(answer, rivalHoldCounts);
      return answer.build();
    }
  }
}
