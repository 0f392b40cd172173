package dev.fenceline.client.internal.decision;

import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state that a client's components share. Only the client's thread uses it. */
final class ClientContext {
  /** The resolution of every timeout. One timer serves them all, and stops while there is none. */
  static final long TICK_NANOS = toNanos(20);

  private static final Logger LOGGER = LoggerFactory.getLogger(ClientContext.class);

  final Environment environment;
  final ClusterConfig config;
  final Scheduler scheduler;
  final Principal principal;
  final ClientOptions options;
  final CertificateVerifier verifier;
  final ForkDetector forkDetector;
  final RecentLeases recentLeases;

  /** Decisions that hold launches, in launch order. */
  final Set<LiveDecision> decisions = new LinkedHashSet<>();

  /** The size of the answers that pending reads retain. */
  long unmatchedAnswerBytes;

  private final Consumer<Fork> forkListener;
  private final @Nullable GroupLink[] linksByGroup;
  private final List<GroupLink> links = new ArrayList<>();
  private final Set<PendingCall<?>> calls = new LinkedHashSet<>();
  private final AtomicIntegerArray allowances;
  private final LaunchPacer[] pacers;
  private final AtomicLong lastNonce;
  private long lastMessageId;
  private long tickDueNanos;
  private long smoothedLagNanos;
  private boolean isTickScheduled;
  private boolean isClosed;

  ClientContext(Environment environment, ClientOptions options, Consumer<Fork> forkListener) {
    this.environment = environment;
    this.config = environment.config();
    this.scheduler = environment.scheduler();
    this.principal = environment.keyring().getPrincipal();
    this.options = options;
    this.forkListener = forkListener;
    this.verifier = new CertificateVerifier(config, environment.keyring());
    this.linksByGroup = new GroupLink[config.groupCount()];
    int[] unlimited = new int[config.groupCount()];
    Arrays.fill(unlimited, Backlog.UNLIMITED);
    this.allowances = new AtomicIntegerArray(unlimited);
    this.pacers = new LaunchPacer[config.groupCount()];
    Arrays.setAll(pacers, group -> new LaunchPacer());
    this.lastMessageId = environment.random().nextLong() >>> 2;
    this.lastNonce = new AtomicLong(lastMessageId);
    this.recentLeases =
        new RecentLeases(
            config.getSetting(Setting.PROVISIONAL_TTL_MS) * 1_000_000,
            scheduler.getMonotonicNanos());
    this.forkDetector = new ForkDetector(verifier, this::onFork);
  }

  static long toNanos(long millis) {
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }

  long getNowNanos() {
    return scheduler.getMonotonicNanos();
  }

  /** Returns how late the client's timers run, which grows as its thread saturates. */
  long getLagNanos() {
    return smoothedLagNanos;
  }

  long getSettingNanos(Setting setting) {
    return toNanos(config.getSetting(setting));
  }

  /** Returns a value that binds a verdict to its request. Any thread may call this. */
  long createNonce() {
    return lastNonce.incrementAndGet();
  }

  /** Returns an id for a launch, a batch, a read or a status request. */
  long createMessageId() {
    return ++lastMessageId;
  }

  /** Returns the link to {@code group}, and connects to it on first use. */
  GroupLink getLink(int group) {
    GroupLink link = linksByGroup[group];
    if (link == null) {
      link = new GroupLink(this, group);
      linksByGroup[group] = link;
      links.add(link);
    }
    return link;
  }

  /** Returns the link that {@code peer} belongs to, or null if the client does not use it. */
  @Nullable GroupLink findLink(Principal peer) {
    return isClosed || peer.role() != Principal.Role.REPLICA ? null : linksByGroup[peer.group()];
  }

  Map<Integer, Integer> countActiveReplicas() {
    Map<Integer, Integer> countsByGroup = new TreeMap<>();
    links.forEach(link -> countsByGroup.put(link.group, link.getActiveCount()));
    return countsByGroup;
  }

  void addCall(PendingCall<?> call) {
    calls.add(call);
    requestTick();
  }

  void removeCall(PendingCall<?> call) {
    calls.remove(call);
  }

  /** An idle group has no limit, since no tick would renew its allowance. */
  void renewAllowance(int group, Backlog backlog, long nowNanos, boolean isIdle) {
    boolean wasExhausted = allowances.get(group) == 0 || pacers[group].isPacing();
    if (backlog.isSlow()) {
      // The window follows a slow group's capacity, which a pace set at one refusal would miss.
      pacers[group].stopPacing();
    }
    int allowance = backlog.computeAllowance(nowNanos, wasExhausted);
    allowances.set(group, isIdle ? Backlog.UNLIMITED : allowance);
  }

  LaunchPacer getPacer(int group) {
    return pacers[group];
  }

  /** Counts a new decision or read against a group, or refuses it. Any thread may call this. */
  void checkLoad(int group) {
    if (pacers[group].isPacing() && !pacers[group].tryAdmit(getNowNanos())) {
      throw new FencelineException(
          FencelineException.Code.RESOURCE_EXHAUSTED,
          "group=" + group + " has refused launches of this coordinator as excess");
    }
    if (allowances.getAndUpdate(
            group, count -> count == Backlog.UNLIMITED ? count : Math.max(0, count - 1))
        == 0) {
      throw new FencelineException(
          FencelineException.Code.RESOURCE_EXHAUSTED,
          "group=" + group + " is overloaded or has no quorum");
    }
  }

  void requestTick() {
    if (!isTickScheduled && !isClosed) {
      isTickScheduled = true;
      tickDueNanos = getNowNanos() + TICK_NANOS;
      scheduler.schedule(TICK_NANOS, this::onTick);
    }
  }

  /** Ends every call, then sends the withdrawals and the certificates that are still queued. */
  void close() {
    isClosed = true;
    var failure = new FencelineException(FencelineException.Code.CLOSED, "the client is closed");
    List.copyOf(calls).forEach(call -> call.interrupt(failure));
    List.copyOf(decisions).forEach(decision -> decision.close(true));
    List.copyOf(links).forEach(GroupLink::close);
  }

  private void onTick() {
    isTickScheduled = false;
    if (isClosed) {
      return;
    }
    long nowNanos = getNowNanos();
    // The cap keeps one pause from counting as sustained load.
    smoothedLagNanos += (Math.min(nowNanos - tickDueNanos, TICK_NANOS) - smoothedLagNanos) / 16;
    if (!calls.isEmpty()) {
      requestTick();
      for (PendingCall<?> call : new ArrayList<>(calls)) {
        call.checkDeadline(nowNanos);
      }
    }
    // A callback may add a link, so this loop cannot use an iterator.
    for (int index = 0; index < links.size(); index++) {
      if (links.get(index).onTick(nowNanos)) {
        requestTick();
      }
    }
  }

  private void onFork(Fork fork) {
    LOGGER.error("ALARM: {}. This client no longer trusts the group.", fork.formatAlarm());
    GroupLink link = getLink(fork.group());
    link.distrust(fork);
    // The fork is found in the middle of a reply, so the calls end in a task of their own.
    scheduler.execute(link::failPendingWork);
    forkListener.accept(fork);
    notifyListener(() -> options.evidenceListener().accept(fork.evidence()));
  }

  /** Runs a caller's listener, whose failure must not disturb the protocol. */
  static void notifyListener(Runnable notification) {
    try {
      notification.run();
    } catch (RuntimeException exception) {
      LOGGER.error("A listener failed", exception);
    }
  }
}
