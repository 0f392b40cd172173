package dev.fenceline.client.internal.decision;

import dev.fenceline.client.DecisionListener;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.call.Ticker;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.client.internal.group.Batcher;
import dev.fenceline.client.internal.group.GroupSession;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.GroupView;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.LaunchAnswer;
import dev.fenceline.protocol.wire.LaunchReply;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;

/** Queues one group's launches, and follows each from its first run to its end. */
final class Launcher implements Batcher.Queue, GroupSession.LaunchHandler {
  /**
   * The launches of one frame share most of their resources, so a replica's cache misses fall as
   * the frame grows. A longer one would delay the commits behind it. See journal/launch-records.md.
   */
  private static final int MAX_LINGERING_LAUNCHES = 192;

  /** An urgent launch takes up to this many lingering ones with it, which saves their frame. */
  private static final int MAX_EXPEDITED_LAUNCHES = 8;

  private static final int RELAYED_LINGER_DIVISOR = 8;

  final GroupSession session;

  private final Scheduler scheduler;
  private final Batcher batcher;

  private final IntSupplier liveDecisionCount;
  private final LaunchSender sender;
  private final RerunQueue reruns = new RerunQueue();
  private final long maxLingerNanos;
  private final long relayThresholdCount;
  private final long renewalAgeNanos;

  /** The launches that were sent and have not ended, by the id and in the order of their runs. */
  private final SequenceTable<PartLaunch> launchesById;

  private final List<PartLaunch> queued = new ArrayList<>();
  private final Set<PartLaunch> urgent = new LinkedHashSet<>();
  private long lastFlushNanos;

  Launcher(
      Environment environment,
      Ticker ticker,
      GroupSessions sessions,
      int group,
      IntSupplier liveDecisionCount) {
    ClusterConfig config = environment.config();
    this.session = sessions.getSession(group);
    this.scheduler = environment.scheduler();
    this.batcher = sessions.batcher;
    this.launchesById = new SequenceTable<>(sessions.createMessageId());
    this.liveDecisionCount = liveDecisionCount;
    this.sender =
        new LaunchSender(
            scheduler, ticker, session, config.getSetting(Setting.ASSIGNED_HINT_LAUNCHES));
    this.maxLingerNanos = Timing.toNanos(config.getSetting(Setting.LAUNCH_LINGER_MS));
    this.relayThresholdCount = config.getSetting(Setting.RELAY_THRESHOLD_DECISIONS);
    this.renewalAgeNanos = Timing.toNanos(config.getSetting(Setting.PROVISIONAL_TTL_MS)) / 10 * 9;
    this.lastFlushNanos = ticker.getNowNanos() - maxLingerNanos;
    session.setLaunchHandler(this);
    session.view.addEpochListener(this::onEpochChanged);
    ticker.addListener(this::onTick);
  }

  /** Runs a launch, unless it is running. An urgent one does not wait for the linger. */
  void requestRun(PartLaunch launch, boolean isUrgent) {
    if (launch.request != null && isUrgent) {
      launch.request.bypassLateRelay(List.of(launch));
    }
    if (launch.state == PartLaunch.State.SENT || launch.state == PartLaunch.State.ENDED) {
      return;
    }
    if (launch.state != PartLaunch.State.QUEUED) {
      launch.state = PartLaunch.State.QUEUED;
      launch.failure = null;
      queued.add(launch);
    }
    if (isUrgent) {
      urgent.add(launch);
    }
    batcher.requestFlush(this);
  }

  /** Forgets a launch, and withdraws its parts if {@code isWithdrawn}. */
  void endLaunch(PartLaunch launch, boolean isWithdrawn) {
    if (isWithdrawn) {
      launch.branches.forEach(branch -> withdrawPart(launch, branch));
    }
    launchesById.removeElement(launch.id);
    launch.request = null;
    launch.state = PartLaunch.State.ENDED;
  }

  void withdrawPart(PartLaunch launch, EncodedBranch branch) {
    if (launch.id != 0) {
      sender.addWithdrawal(branch.getRoutedId());
    }
  }

  void flushWithdrawals() {
    sender.flushWithdrawals();
  }

  void finishRun(PartLaunch launch, long previousEpoch) {
    launch.request = null;
    launch.state = PartLaunch.State.IDLE;
    if (launch.failure == null) {
      session.admission.pacer.recordAcceptance();
      session.health.recordProgress(scheduler.getMonotonicNanos());
    } else if (launch.failure.getCode() == FencelineException.Code.RESOURCE_EXHAUSTED) {
      session.admission.pacer.recordRefusal();
    }
    launch.decision.onRunFinished(launch, previousEpoch);
  }

  /** A relayed frame needs no packet of its own, so it lingers less. */
  @Override
  public int getGroup() {
    return session.group;
  }

  @Override
  public long computeLingerNanos(long nowNanos) {
    if (isUrgent()) {
      return 0;
    }
    long lingerNanos = liveDecisionCount.getAsInt() * Timing.LAUNCH_LINGER_NANOS_PER_DECISION;
    if (sender.canRelay()) {
      lingerNanos = Math.min(lingerNanos / RELAYED_LINGER_DIVISOR, 2 * Timing.TICK_NANOS);
    }
    return lastFlushNanos + Math.min(lingerNanos, maxLingerNanos) - nowNanos;
  }

  @Override
  public boolean isUrgent() {
    return !urgent.isEmpty() || queued.size() >= MAX_LINGERING_LAUNCHES;
  }

  @Override
  public void flushMessages() {
    if (!urgent.isEmpty() && (!sender.canRelay() || tryBypassNewLeader())) {
      flushUrgentLaunches();
    }
    long nowNanos = scheduler.getMonotonicNanos();
    boolean isDue = computeLingerNanos(nowNanos) <= 0;
    // With few live decisions, no think time hides the latency.
    boolean isUrgent = !urgent.isEmpty() || liveDecisionCount.getAsInt() < relayThresholdCount;
    urgent.clear();
    if (!queued.isEmpty() && isDue) {
      lastFlushNanos = nowNanos;
      sendLaunches(
          queued, isUrgent ? LaunchSender.Priority.URGENT : LaunchSender.Priority.DEFERRED);
    } else if (!queued.isEmpty()) {
      batcher.requestFlush(this);
    }
  }

  @Override
  public void onReply(int replicaIndex, LaunchReply reply) {
    long nowNanos = scheduler.getMonotonicNanos();
    for (int index = 0; index < reply.getAnswersCount(); index++) {
      LaunchAnswer answer = reply.getAnswers(index);
      PartLaunch launch = launchesById.findElement(answer.getLaunchId());
      if (launch != null) {
        session.health.recordAnswer(replicaIndex, launch.id, nowNanos);
        long previousEpoch = launch.getEpoch();
        if (launch.addAnswer(replicaIndex, reply, answer)) {
          finishRun(launch, previousEpoch);
        }
      }
    }
  }

  @Override
  public void onDistrust(FencelineException failure) {
    for (PartLaunch launch : launchesById.streamElements().toList()) {
      launch.invalidateRun();
      if (launch.state == PartLaunch.State.SENT) {
        failRun(launch, failure);
      }
    }
  }

  private void failRun(PartLaunch launch, FencelineException failure) {
    launch.failRun(failure);
    finishRun(launch, launch.getEpoch());
  }

  /** Reruns the fenced launches: at once those of a running commit, and the others gradually. */
  private void onEpochChanged() {
    reruns.onEpochChanged();
    for (PartLaunch launch : launchesById.streamElements().toList()) {
      if (launch.getEpoch() != GroupView.UNKNOWN_EPOCH) {
        requestRerun(launch, DecisionListener.RerunCause.EPOCH_CHANGED);
      }
    }
  }

  private boolean onTick(long nowNanos) {
    launchesById
        .streamElements()
        .takeWhile(launch -> nowNanos - launch.sentAtNanos >= renewalAgeNanos)
        .filter(launch -> launch.state == PartLaunch.State.IDLE)
        .forEach(launch -> requestRerun(launch, DecisionListener.RerunCause.EXPIRED));
    reruns.runDueLaunches(launch -> requestRun(launch, false));
    return sender.onTick(nowNanos) || !launchesById.isEmpty();
  }

  private void requestRerun(PartLaunch launch, DecisionListener.RerunCause cause) {
    launch.rerunCause = cause;
    if (launch.decision.isAwaited()) {
      requestRun(launch, true);
    } else if (launch.state == PartLaunch.State.IDLE) {
      reruns.addLaunch(launch);
    }
  }

  /** A follower that has not entered the new epoch yet would drop what its leader relays. */
  private boolean tryBypassNewLeader() {
    return urgent.stream()
            .anyMatch(launch -> launch.rerunCause == DecisionListener.RerunCause.EPOCH_CHANGED)
        && session.router.tryBypassRelay(urgent.size());
  }

  private void flushUrgentLaunches() {
    if (queued.size() <= urgent.size() + MAX_EXPEDITED_LAUNCHES) {
      urgent.addAll(queued);
      queued.clear();
    }
    sendLaunches(urgent, LaunchSender.Priority.DIRECT);
  }

  /** Empties {@code source}, and sends those of its launches that still wait for a frame. */
  private void sendLaunches(Collection<PartLaunch> source, LaunchSender.Priority priority) {
    long nowNanos = scheduler.getMonotonicNanos();
    FencelineException distrust = session.health.findDistrust();
    List<PartLaunch> candidates = List.copyOf(source);
    source.clear();
    List<PartLaunch> launches = new ArrayList<>(candidates.size());
    for (PartLaunch launch : candidates) {
      if (launch.state != PartLaunch.State.QUEUED) {
        continue;
      }
      if (distrust != null) {
        failRun(launch, distrust);
        continue;
      }
      launchesById.removeElement(launch.id);
      launch.startRun(launchesById.addElement(launch), nowNanos);
      launches.add(launch);
    }
    if (!launches.isEmpty()) {
      sender.sendLaunches(launches, nowNanos, priority);
    }
  }
}
