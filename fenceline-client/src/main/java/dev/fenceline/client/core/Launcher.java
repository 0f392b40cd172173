package dev.fenceline.client.core;

import com.google.protobuf.ByteString;
import dev.fenceline.client.DecisionListener;
import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Launch;
import dev.fenceline.protocol.wire.LaunchAnswer;
import dev.fenceline.protocol.wire.LaunchBatch;
import dev.fenceline.protocol.wire.LaunchReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Batches one group's launches and withdrawals, retransmits launches and reruns them. */
final class Launcher {
  /** With the largest launch added, a frame stays below a listener's limit of 4 MiB. */
  private static final int FRAME_TARGET_BYTES = 256 << 10;

  /** A withdrawal waits this long, so that a slow follower still holds the winner's part. */
  private static final long WITHDRAWAL_DELAY_NANOS = ClientContext.toNanos(100);

  /** Reruns that no choice is waiting for are spread over this many ticks. */
  private static final int RERUN_TICK_COUNT = 50;

  private static final int MIN_RERUNS_PER_TICK = 16;

  /**
   * The linger grows by this much for each live decision, up to {@code launch_linger_ms}. That
   * count is the rate times the think time, so only a busy client whose planners think for long
   * waits. See journal/client-messages.md.
   */
  private static final long LINGER_NANOS_PER_DECISION = 100_000;

  /** A longer frame would delay the commits behind it, and save little. */
  private static final int MAX_LINGERING_LAUNCHES = 64;

  /** A relayed frame needs no packet of its own, so a long linger would save nothing. */
  private static final long MAX_RELAYED_LINGER_NANOS = ClientContext.toNanos(25);

  /** A relayed launch that a choice is waiting for is repeated directly after this time. */
  private static final long AWAITED_RELAY_TIMEOUT_NANOS = ClientContext.toNanos(50);

  private record Withdrawal(ByteString branchId, long dueNanos) {}

  private final ClientContext context;
  private final GroupLink link;
  private final HintAssigner hintAssigner;
  private final long maxLingerNanos;
  private final long renewalAgeNanos;

  /** The launches that were sent and have not ended, by the id and in the order of their runs. */
  private final Map<Long, PartLaunch> launchesById = new LinkedHashMap<>();

  private final Set<PartLaunch> unanswered = new LinkedHashSet<>();
  private final ArrayDeque<PartLaunch> queued = new ArrayDeque<>();
  private final ArrayDeque<PartLaunch> deferred = new ArrayDeque<>();
  private final ArrayDeque<Withdrawal> withdrawals = new ArrayDeque<>();
  private final long[] lastAnsweredIds = new long[Quorums.GROUP_SIZE];
  private final long[] lastAnswerNanos = new long[Quorums.GROUP_SIZE];
  private int rerunsPerTick = MIN_RERUNS_PER_TICK;
  private long lastFlushNanos;
  private boolean isFlushPending;
  private boolean hasUrgentLaunch;
  private Scheduler.@Nullable Timer lingerTimer;

  Launcher(ClientContext context, GroupLink link) {
    this.context = context;
    this.link = link;
    this.hintAssigner = new HintAssigner(context, link);
    this.maxLingerNanos = context.getSettingNanos(Setting.LAUNCH_LINGER_MS);
    this.renewalAgeNanos = context.getSettingNanos(Setting.PROVISIONAL_TTL_MS) / 10 * 9;
    this.lastFlushNanos = context.getNowNanos() - maxLingerNanos;
  }

  /** Runs a launch, unless it is running. An urgent one does not wait for the linger. */
  void run(PartLaunch launch, boolean isUrgent) {
    if (launch.state == PartLaunch.State.SENT || launch.state == PartLaunch.State.ENDED) {
      if (isUrgent
          && launch.state == PartLaunch.State.SENT
          && launch.isRelayed
          && context.getNowNanos() - launch.sentAtNanos > AWAITED_RELAY_TIMEOUT_NANOS) {
        bypassRelay(List.of(launch));
      }
      return;
    }
    if (launch.state != PartLaunch.State.QUEUED) {
      launch.state = PartLaunch.State.QUEUED;
      launch.failure = null;
      queued.add(launch);
    }
    hasUrgentLaunch |= isUrgent;
    if (isFlushPending) {
      return;
    }
    long lingerNanos =
        Math.min(maxLingerNanos, context.decisions.size() * LINGER_NANOS_PER_DECISION);
    if (link.relay.isAvailable()) {
      lingerNanos = Math.min(lingerNanos, MAX_RELAYED_LINGER_NANOS);
    }
    long delayNanos = lastFlushNanos + lingerNanos - context.getNowNanos();
    if (isUrgent
        || queued.size() >= MAX_LINGERING_LAUNCHES
        || (delayNanos <= 0 && lingerTimer == null)) {
      isFlushPending = true;
      context.scheduler.execute(this::flushQueue);
    } else if (lingerTimer == null) {
      lingerTimer = context.scheduler.schedule(delayNanos, this::flushQueue);
    }
  }

  /** Forgets a launch, and withdraws its parts if {@code isWithdrawn}. */
  void end(PartLaunch launch, boolean isWithdrawn) {
    if (isWithdrawn) {
      launch.branches.forEach(branch -> withdraw(launch, branch));
    }
    if (launch.state == PartLaunch.State.SENT) {
      unanswered.remove(launch);
    }
    launchesById.remove(launch.id);
    launch.state = PartLaunch.State.ENDED;
  }

  void withdraw(PartLaunch launch, EncodedBranch branch) {
    if (launch.id != 0) {
      withdrawals.add(
          new Withdrawal(branch.id.bytes(), context.getNowNanos() + WITHDRAWAL_DELAY_NANOS));
      context.requestTick();
    }
  }

  void onReply(int replicaIndex, LaunchReply reply) {
    long nowNanos = context.getNowNanos();
    for (int index = 0; index < reply.getAnswersCount(); index++) {
      LaunchAnswer answer = reply.getAnswers(index);
      PartLaunch launch = launchesById.get(answer.getLaunchId());
      if (launch != null) {
        if (launch.id > lastAnsweredIds[replicaIndex]) {
          lastAnsweredIds[replicaIndex] = launch.id;
          lastAnswerNanos[replicaIndex] = nowNanos;
        }
        long previousEpoch = launch.getEpoch();
        if (launch.addAnswer(replicaIndex, reply.getEpoch(), answer)) {
          finishRun(launch, previousEpoch);
        }
      }
    }
  }

  /** Reruns the fenced launches: at once those of a running commit, and the others gradually. */
  void onEpochChanged() {
    for (PartLaunch launch : launchesById.values()) {
      if (launch.getEpoch() != GroupLink.UNKNOWN_EPOCH) {
        requestRerun(launch, DecisionListener.RerunCause.EPOCH_CHANGED);
      }
    }
  }

  /** Resends the launches that a replica has not acknowledged in {@code minimumEpoch} or later. */
  void resendLaunches(int replicaIndex, long minimumEpoch) {
    resendLaunches(replicaIndex, minimumEpoch, unanswered);
  }

  /** Repeats directly the launches that the relay has not completed. */
  void bypassRelay() {
    bypassRelay(unanswered.stream().filter(launch -> launch.isRelayed).toList());
  }

  /** Returns whether a launch or a withdrawal remains. */
  boolean onTick(long nowNanos) {
    checkAssignedHints(nowNanos);
    checkRelayedLaunches(nowNanos);
    retransmitLaunches(nowNanos);
    renewLaunches(nowNanos);
    for (int count = 0; count < rerunsPerTick && !deferred.isEmpty(); ) {
      PartLaunch launch = deferred.remove();
      if (launch.state == PartLaunch.State.DEFERRED) {
        run(launch, false);
        count++;
      }
    }
    if (deferred.isEmpty()) {
      rerunsPerTick = MIN_RERUNS_PER_TICK;
    }
    // Withdrawals normally ride on launches. They get a frame of their own after a second delay.
    if (!withdrawals.isEmpty()
        && nowNanos - withdrawals.element().dueNanos() > WITHDRAWAL_DELAY_NANOS) {
      sendFrames(List.of(), nowNanos, true);
    }
    return !launchesById.isEmpty() || !withdrawals.isEmpty();
  }

  void failLaunches(FencelineException failure) {
    for (PartLaunch launch : List.copyOf(launchesById.values())) {
      launch.invalidate();
      if (launch.state == PartLaunch.State.SENT) {
        launch.failRun(failure);
        finishRun(launch, launch.getEpoch());
      }
    }
  }

  void close() {
    sendFrames(List.of(), context.getNowNanos() + WITHDRAWAL_DELAY_NANOS, false);
  }

  private void finishRun(PartLaunch launch, long previousEpoch) {
    launch.state = PartLaunch.State.IDLE;
    unanswered.remove(launch);
    link.backlog.recordAnswers(1);
    if (launch.failure == null) {
      context.getPacer(link.group).recordAcknowledgement(context.getNowNanos());
    } else if (launch.failure.getCode() == FencelineException.Code.RESOURCE_EXHAUSTED) {
      context.getPacer(link.group).recordRefusal(context.getNowNanos());
    }
    launch.decision.onRunFinished(launch, previousEpoch);
  }

  private void requestRerun(PartLaunch launch, DecisionListener.RerunCause cause) {
    launch.rerunCause = cause;
    if (launch.decision.isAwaited()) {
      run(launch, true);
    } else if (launch.state == PartLaunch.State.IDLE) {
      launch.state = PartLaunch.State.DEFERRED;
      deferred.add(launch);
      rerunsPerTick = Math.max(rerunsPerTick, deferred.size() / RERUN_TICK_COUNT);
    }
  }

  private void renewLaunches(long nowNanos) {
    for (PartLaunch launch : launchesById.values()) {
      if (nowNanos - launch.sentAtNanos < renewalAgeNanos) {
        return;
      }
      if (launch.state == PartLaunch.State.IDLE) {
        requestRerun(launch, DecisionListener.RerunCause.EXPIRED);
      }
    }
  }

  /** Asks all replicas for the hints that the assigned ones delay or dispute. */
  private void checkAssignedHints(long nowNanos) {
    List<PartLaunch> repeated = new ArrayList<>();
    for (PartLaunch launch : unanswered.stream().filter(PartLaunch::isAwaitingHints).toList()) {
      long previousEpoch = launch.getEpoch();
      int missingMask = launch.getMissingHintMask();
      if (launch.state != PartLaunch.State.SENT) {
        continue;
      }
      if (launch.tryFinishRun()) {
        finishRun(launch, previousEpoch);
      } else if (missingMask == 0) {
        hintAssigner.recordMismatch();
        launch.requireAllHints();
        repeated.add(launch);
      } else if (nowNanos - launch.sentAtNanos > HintAssigner.TIMEOUT_NANOS) {
        hintAssigner.excludeReplicas(missingMask);
        launch.requireAllHints();
        repeated.add(launch);
      }
    }
    bypassRelay(repeated);
  }

  private void checkRelayedLaunches(long nowNanos) {
    List<PartLaunch> awaited = new ArrayList<>();
    for (PartLaunch launch : unanswered) {
      long ageNanos = launch.isRelayed ? nowNanos - launch.sentAtNanos : 0;
      if (ageNanos > Relay.TIMEOUT_NANOS && !launch.isAnswered()) {
        link.relay.suspend();
        return;
      }
      if (ageNanos > AWAITED_RELAY_TIMEOUT_NANOS && launch.decision.isAwaited()) {
        awaited.add(launch);
      }
    }
    bypassRelay(awaited);
  }

  private void bypassRelay(List<PartLaunch> launches) {
    launches.forEach(launch -> launch.isRelayed = false);
    for (int index = 0; index < Quorums.GROUP_SIZE && !launches.isEmpty(); index++) {
      resendLaunches(index, link.getEpoch(), launches);
    }
  }

  private void retransmitLaunches(long nowNanos) {
    link.backlog.addRequests(queued.size(), 0);
    List<PartLaunch> overdue = new ArrayList<>();
    for (PartLaunch launch : unanswered) {
      if (!launch.isAnswered()) {
        link.backlog.addRequests(1, nowNanos - launch.sentAtNanos);
      }
      if (launch.pollRetry(nowNanos)) {
        overdue.add(launch);
      }
    }
    for (int index = 0; index < Quorums.GROUP_SIZE && !overdue.isEmpty(); index++) {
      // A replica that is still working through earlier launches has lost nothing.
      boolean isWorking =
          lastAnsweredIds[index] != 0
              && nowNanos - lastAnswerNanos[index] < PartLaunch.MIN_RETRY_NANOS;
      long lastLostId = isWorking ? lastAnsweredIds[index] : Long.MAX_VALUE;
      if (link.isWritable(index)) {
        resendLaunches(
            index,
            link.getEpoch(),
            overdue.stream().filter(launch -> launch.id <= lastLostId).toList());
      }
    }
  }

  private void resendLaunches(
      int replicaIndex, long minimumEpoch, Collection<PartLaunch> launches) {
    if (!link.isConnected(replicaIndex)) {
      return;
    }
    List<Launch> messages = new ArrayList<>();
    for (PartLaunch launch : launches) {
      if (!launch.isAcknowledgedBy(replicaIndex, minimumEpoch)) {
        messages.add(launch.createMessage());
      }
    }
    packFrames(messages, List.of(), 0, frame -> link.send(replicaIndex, frame));
  }

  private void flushQueue() {
    isFlushPending = false;
    if (lingerTimer != null) {
      lingerTimer.cancel();
      lingerTimer = null;
    }
    long nowNanos = context.getNowNanos();
    FencelineException distrust = link.findDistrust();
    List<PartLaunch> launches = new ArrayList<>(queued.size());
    boolean mayRelay = !hasUrgentLaunch;
    hasUrgentLaunch = false;
    for (int count = queued.size(); count > 0; count--) {
      PartLaunch launch = queued.remove();
      if (launch.state != PartLaunch.State.QUEUED) {
        continue;
      }
      if (distrust != null) {
        launch.failRun(distrust);
        finishRun(launch, launch.getEpoch());
        continue;
      }
      launchesById.remove(launch.id);
      launch.startRun(context.createMessageId(), nowNanos);
      launchesById.put(launch.id, launch);
      unanswered.add(launch);
      launches.add(launch);
    }
    if (!launches.isEmpty()) {
      lastFlushNanos = nowNanos;
      sendFrames(launches, nowNanos, mayRelay);
      context.requestTick();
    }
  }

  /** Sends launches to all 7 replicas, with the withdrawals that are due at {@code nowNanos}. */
  private void sendFrames(List<PartLaunch> launches, long nowNanos, boolean mayRelay) {
    List<ByteString> withdrawnIds = new ArrayList<>();
    while (!withdrawals.isEmpty() && nowNanos - withdrawals.element().dueNanos() >= 0) {
      withdrawnIds.add(withdrawals.remove().branchId());
    }
    List<Launch> messages = new ArrayList<>(launches.size());
    launches.forEach(launch -> messages.add(launch.createMessage()));
    List<Frame> frames = new ArrayList<>(1);
    // An urgent frame waits neither for the relay nor for particular replicas.
    int hintMask = mayRelay ? hintAssigner.assignReplicas(launches.size()) : GroupLink.ALL_REPLICAS;
    launches.forEach(launch -> launch.assignHints(hintMask));
    packFrames(messages, withdrawnIds, GroupLink.ALL_REPLICAS & ~hintMask, frames::add);
    boolean isRelayed =
        mayRelay && frames.size() == 1 && link.relay.send(GroupLink.ALL_REPLICAS, frames.get(0));
    if (!isRelayed) {
      frames.forEach(link::broadcast);
    }
    launches.forEach(launch -> launch.isRelayed = isRelayed);
  }

  private static void packFrames(
      List<Launch> messages,
      List<ByteString> withdrawnIds,
      int hintlessMask,
      Consumer<Frame> sender) {
    int withdrawnIndex = 0;
    int messageIndex = 0;
    while (withdrawnIndex < withdrawnIds.size() || messageIndex < messages.size()) {
      LaunchBatch.Builder batch = LaunchBatch.newBuilder().setHintlessReplicaMask(hintlessMask);
      int byteCount = 0;
      for (;
          byteCount < FRAME_TARGET_BYTES && withdrawnIndex < withdrawnIds.size();
          withdrawnIndex++) {
        batch.addWithdrawnBranchIds(withdrawnIds.get(withdrawnIndex));
        byteCount += Digests.SIZE;
      }
      for (;
          byteCount < FRAME_TARGET_BYTES
              && messageIndex < messages.size()
              && batch.getLaunchesCount() < Limits.MAX_LAUNCHES_PER_BATCH;
          messageIndex++) {
        batch.addLaunches(messages.get(messageIndex));
        byteCount += messages.get(messageIndex).getSerializedSize();
      }
      sender.accept(Frame.newBuilder().setLaunch(batch).build());
    }
  }
}
