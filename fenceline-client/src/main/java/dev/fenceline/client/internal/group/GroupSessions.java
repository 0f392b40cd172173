package dev.fenceline.client.internal.group;

import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.call.GroupOutages;
import dev.fenceline.client.internal.call.Ticker;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.Frame;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a session for each group on first use, and passes network events to the sessions. */
public final class GroupSessions implements Endpoint {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupSessions.class);

  public final Batcher batcher;

  private final Environment environment;
  private final Ticker ticker;
  private final GroupOutages outages;
  private final Consumer<Fork> forkListener;
  private final BatchAuthenticator authenticator;
  private final Map<Integer, AdmissionWindow> admissionWindows = new ConcurrentHashMap<>();
  private final AtomicLong lastMessageId;
  private final RelayPolicy relayPolicy;
  private @Nullable GroupSession[] sessionsByGroup = new GroupSession[0];
  private boolean isClosed;

  public GroupSessions(
      Environment environment, Ticker ticker, GroupOutages outages, Consumer<Fork> forkListener) {
    this.environment = environment;
    this.ticker = ticker;
    this.outages = outages;
    this.forkListener = forkListener;
    this.batcher =
        new Batcher(
            environment.scheduler(),
            environment.config().getSetting(Setting.MAX_BLOCK_INTERVAL_US) * 1_000,
            ticker::getLagNanos);
    this.relayPolicy = new RelayPolicy(environment.scheduler(), batcher);
    this.lastMessageId = new AtomicLong(environment.random().nextLong() >>> 2);
    this.authenticator = new BatchAuthenticator(environment, this::createMessageId, this::onFork);
  }

  /** Returns the session of {@code group}, and connects to it on first use. */
  public GroupSession getSession(int group) {
    if (group >= sessionsByGroup.length) {
      sessionsByGroup = Arrays.copyOf(sessionsByGroup, environment.config().groupCount());
    }
    GroupSession session = sessionsByGroup[group];
    if (session == null) {
      session =
          new GroupSession(
              group,
              environment,
              ticker,
              batcher,
              authenticator,
              getAdmissionWindow(group),
              relayPolicy);
      sessionsByGroup[group] = session;
    }
    return session;
  }

  /** Returns an id or nonce above all earlier ones. Any thread may call this. */
  public long createMessageId() {
    return lastMessageId.incrementAndGet();
  }

  /** Counts a new decision against a group, or refuses it. Any thread may call this. */
  public void admitCall(int group) {
    checkAdmission(group, getAdmissionWindow(group).tryAdmit());
  }

  /** Refuses a read whenever a decision would be refused. Any thread may call this. */
  public void admitRead(int group) {
    checkAdmission(group, getAdmissionWindow(group).hasRoom());
  }

  private void checkAdmission(int group, boolean isAdmitted) {
    if (!isAdmitted) {
      throw new FencelineException(
          FencelineException.Code.RESOURCE_EXHAUSTED,
          outages.appendOutages(
              "group="
                  + group
                  + " is overloaded, has no quorum, or has refused launches of this coordinator as excess",
              group));
    }
  }

  public void setRelayEnabled(boolean isEnabled) {
    relayPolicy.isEnabled = isEnabled;
  }

  public void addSavedFork(Fork fork) {
    authenticator.forkDetector.addFork(fork);
  }

  public void observeEvidence(Evidence evidence) {
    authenticator.forkDetector.observeEvidence(evidence);
  }

  public Map<Integer, Integer> countActiveReplicas() {
    Map<Integer, Integer> countsByGroup = new TreeMap<>();
    visitSessions(
        session -> countsByGroup.put(session.group, session.health.countVotingReplicas()));
    return countsByGroup;
  }

  /** Sends the requests that are still queued, and ignores all later network events. */
  public void closeSessions() {
    isClosed = true;
    visitSessions(session -> session.submitter.flushMessages());
  }

  @Override
  public void onConnected(Connection connection) {
    GroupSession session = findSession(connection.getPeer());
    if (session != null) {
      outages.updateGroup(session.group);
      session.onConnected(connection.getPeer().index());
    }
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    GroupSession session = findSession(connection.getPeer());
    if (session != null) {
      session.onFrame(connection.getPeer().index(), frame);
    }
  }

  @Override
  public void onDisconnected(Connection connection) {
    GroupSession session = findSession(connection.getPeer());
    if (session != null) {
      outages.updateGroup(session.group);
      session.onDisconnected(connection.getPeer().index());
    }
  }

  private @Nullable GroupSession findSession(Principal peer) {
    return isClosed
            || peer.role() != Principal.Role.REPLICA
            || peer.group() >= sessionsByGroup.length
        ? null
        : sessionsByGroup[peer.group()];
  }

  private AdmissionWindow getAdmissionWindow(int group) {
    return admissionWindows.computeIfAbsent(group, unused -> new AdmissionWindow());
  }

  private void visitSessions(Consumer<GroupSession> visitor) {
    for (GroupSession session : sessionsByGroup) {
      if (session != null) {
        visitor.accept(session);
      }
    }
  }

  private void onFork(Fork fork) {
    LOGGER.error("ALARM: {}. This client no longer trusts the group.", fork.formatAlarm());
    GroupSession session = getSession(fork.group());
    session.distrustGroup(fork);
    // The fork is found in the middle of a reply, so the calls end in a task of their own.
    environment.scheduler().execute(session::failPendingWork);
    forkListener.accept(fork);
  }
}
