package dev.fenceline.client.internal.decision;

import dev.fenceline.client.DecisionListener;
import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.LaunchAnswer;
import dev.fenceline.protocol.wire.LaunchReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Batches one group's launches, and follows each from its first run to its end. */
final class Launcher {
  /**
   * The linger grows by this much for each live decision, up to {@code launch_linger_ms}. That
   * count is the rate times the think time, so only a busy client whose planners think for long
   * waits. See journal/client-messages.md.
   */
  private static final long LINGER_NANOS_PER_DECISION = 100_000;

  /**
   * The launches of one frame share most of their resources, so a replica's cache misses fall as
   * the frame grows. A longer one would delay the commits behind it. See journal/launch-records.md.
   */
  private static final int MAX_LINGERING_LAUNCHES = 192;

  /** An urgent launch takes up to this many lingering ones with it, which saves their frame. */
  private static final int MAX_EXPEDITED_LAUNCHES = 8;

  /** A relayed frame needs no packet of its own, so a long linger would save nothing. */
  private static final long MAX_RELAYED_LINGER_NANOS = ClientContext.toNanos(25);

  /** More launches than this usually exceed the size of a relayed frame. */
  private static final int MAX_RELAYED_LAUNCHES = 24;

  final LaunchRetransmitter retransmitter;

  private final ClientContext context;
  private final GroupLink link;
  private final LaunchSender sender;
  private final RerunQueue reruns = new RerunQueue();
  private final long maxLingerNanos;
  private final long renewalAgeNanos;

  /** The launches that were sent and have not ended, by the id and in the order of their runs. */
  private final Map<Long, PartLaunch> launchesById = new LinkedHashMap<>();

  private final ArrayDeque<PartLaunch> queued = new ArrayDeque<>();
  private final ArrayDeque<PartLaunch> urgent = new ArrayDeque<>();
  private long lastFlushNanos;
  private boolean isFlushPending;
  private Scheduler.@Nullable Timer lingerTimer;

  Launcher(ClientContext context, GroupLink link) {
    this.context = context;
    this.link = link;
    HintAssigner hintAssigner = new HintAssigner(context, link);
    this.sender = new LaunchSender(context, link, hintAssigner);
    this.retransmitter = new LaunchRetransmitter(context, link, hintAssigner, sender);
    this.maxLingerNanos = context.getSettingNanos(Setting.LAUNCH_LINGER_MS);
    this.renewalAgeNanos = context.getSettingNanos(Setting.PROVISIONAL_TTL_MS) / 10 * 9;
    this.lastFlushNanos = context.getNowNanos() - maxLingerNanos;
  }

  /** Runs a launch, unless it is running. An urgent one does not wait for the linger. */
  void run(PartLaunch launch, boolean isUrgent) {
    if (launch.state == PartLaunch.State.SENT || launch.state == PartLaunch.State.ENDED) {
      if (isUrgent && launch.state == PartLaunch.State.SENT) {
        retransmitter.expediteLaunch(launch);
      }
      return;
    }
    if (launch.state != PartLaunch.State.QUEUED) {
      launch.state = PartLaunch.State.QUEUED;
      launch.failure = null;
      queued.add(launch);
    }
    if (isUrgent) {
      if (urgent.isEmpty()) {
        context.scheduler.execute(this::flushUrgent);
      }
      urgent.add(launch);
      return;
    }
    if (isFlushPending) {
      return;
    }
    long delayNanos = computeDelayNanos();
    if (queued.size() >= MAX_LINGERING_LAUNCHES || (delayNanos <= 0 && lingerTimer == null)) {
      isFlushPending = true;
      context.scheduler.execute(this::flushQueue);
    } else if (lingerTimer == null) {
      lingerTimer = context.scheduler.schedule(delayNanos, this::onLingerTimer);
    }
  }

  private long computeDelayNanos() {
    long lingerNanos =
        Math.min(maxLingerNanos, context.decisions.size() * LINGER_NANOS_PER_DECISION);
    if (link.relay.isAvailable() && queued.size() <= MAX_RELAYED_LAUNCHES) {
      lingerNanos = Math.min(lingerNanos, MAX_RELAYED_LINGER_NANOS);
    }
    return lastFlushNanos + lingerNanos - context.getNowNanos();
  }

  private void onLingerTimer() {
    long delayNanos = queued.size() > MAX_RELAYED_LAUNCHES ? computeDelayNanos() : 0;
    if (delayNanos > 0) {
      lingerTimer = context.scheduler.schedule(delayNanos, this::flushQueue);
    } else {
      flushQueue();
    }
  }

  /** Forgets a launch, and withdraws its parts if {@code isWithdrawn}. */
  void end(PartLaunch launch, boolean isWithdrawn) {
    if (isWithdrawn) {
      launch.branches.forEach(branch -> withdraw(launch, branch));
    }
    if (launch.state == PartLaunch.State.SENT) {
      retransmitter.removeLaunch(launch);
    }
    launchesById.remove(launch.id);
    launch.state = PartLaunch.State.ENDED;
  }

  void withdraw(PartLaunch launch, EncodedBranch branch) {
    if (launch.id != 0) {
      sender.addWithdrawal(branch.id.bytes());
    }
  }

  void onReply(int replicaIndex, LaunchReply reply) {
    long nowNanos = context.getNowNanos();
    for (int index = 0; index < reply.getAnswersCount(); index++) {
      LaunchAnswer answer = reply.getAnswers(index);
      PartLaunch launch = launchesById.get(answer.getLaunchId());
      if (launch != null) {
        retransmitter.recordAnswer(replicaIndex, launch, nowNanos);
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

  /** Returns whether a launch or a withdrawal remains. */
  boolean onTick(long nowNanos) {
    retransmitter.onTick(nowNanos);
    link.backlog.addRequests(queued.size(), 0);
    renewLaunches(nowNanos);
    reruns.runDueLaunches(launch -> run(launch, false));
    return sender.onTick(nowNanos) || !launchesById.isEmpty();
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
    sender.flushWithdrawals();
  }

  void finishRun(PartLaunch launch, long previousEpoch) {
    launch.state = PartLaunch.State.IDLE;
    retransmitter.removeLaunch(launch);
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
      reruns.addLaunch(launch);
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

  private void flushUrgent() {
    if (queued.size() <= urgent.size() + MAX_EXPEDITED_LAUNCHES) {
      urgent.addAll(queued);
      queued.clear();
    }
    sendLaunches(urgent, false);
  }

  private void flushQueue() {
    isFlushPending = false;
    if (lingerTimer != null) {
      lingerTimer.cancel();
      lingerTimer = null;
    }
    if (!urgent.isEmpty()) {
      flushUrgent();
    }
    if (!queued.isEmpty()) {
      lastFlushNanos = context.getNowNanos();
      sendLaunches(queued, true);
    }
  }

  /** Empties {@code source}, and sends those of its launches that still wait for a frame. */
  private void sendLaunches(ArrayDeque<PartLaunch> source, boolean mayRelay) {
    long nowNanos = context.getNowNanos();
    FencelineException distrust = link.findDistrust();
    List<PartLaunch> candidates = List.copyOf(source);
    source.clear();
    List<PartLaunch> launches = new ArrayList<>(candidates.size());
    for (PartLaunch launch : candidates) {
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
      retransmitter.addLaunch(launch);
      launches.add(launch);
    }
    if (!launches.isEmpty()) {
      sender.sendFrames(launches, nowNanos, mayRelay);
      context.requestTick();
    }
  }
}
