package dev.fenceline.client.internal.group;

import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.call.Ticker;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.EpochNotice;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.LaunchReply;
import dev.fenceline.protocol.wire.RelayReply;
import dev.fenceline.protocol.wire.SubmitReply;
import dev.fenceline.protocol.wire.Verdict;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Composes the client's components for one group, and passes the group's frames to them. */
public final class GroupSession {
  /** The owner of the group's launches. */
  public interface LaunchHandler {
    void onReply(int replicaIndex, LaunchReply reply);

    void onDistrust(FencelineException failure);
  }

  public final int group;

  public final GroupView view;
  public final ReplicaHealth health;
  public final Router router;
  public final RequestTable requests;
  public final AdmissionWindow admission;
  public final CommitWindow commitWindow;
  public final Submitter submitter;
  public final ScanWindow scanWindow = new ScanWindow();

  /** By replica index. */
  public final List<ReadBacklog> readBacklogs;

  private final Batcher batcher;
  private final Relay relay;
  private final Membership membership;
  private final BatchAuthenticator authenticator;
  private final ForkDetector forkDetector;
  private @Nullable LaunchHandler launchHandler;

  GroupSession(
      int group,
      Environment environment,
      Ticker ticker,
      Batcher batcher,
      BatchAuthenticator authenticator,
      AdmissionWindow admission,
      RelayPolicy relayPolicy) {
    List<Connection> connections =
        IntStream.range(0, Quorums.GROUP_SIZE)
            .mapToObj(
                index -> environment.network().getConnection(Principal.ofReplica(group, index)))
            .toList();
    this.group = group;
    this.batcher = batcher;
    this.admission = admission;
    this.authenticator = authenticator;
    this.forkDetector = authenticator.forkDetector;
    this.view = new GroupView(ticker);
    this.health = new ReplicaHealth(ticker, connections);
    this.readBacklogs =
        connections.stream()
            .map(connection -> new ReadBacklog(ticker, environment.random()))
            .toList();
    this.relay = new Relay(environment.random());
    this.membership = environment.membership();

    this.router =
        new Router(environment.scheduler(), connections, view, health, relay, relayPolicy);

    this.commitWindow = new CommitWindow(environment.scheduler(), ticker, health);
    this.requests = new RequestTable(ticker, view, health, router, admission, commitWindow);

    var sender = new BatchSender(group, environment, authenticator, view, health, router, requests);
    this.submitter =
        new Submitter(group, environment.scheduler(), batcher, authenticator, sender, commitWindow);
    view.addEpochListener(requests::onEpochChanged);
    view.addEpochListener(sender::onEpochChanged);
    ticker.addListener(requests::onTick);
  }

  public void setLaunchHandler(LaunchHandler handler) {
    launchHandler = handler;
  }

  /** Checks a certificate that answers no batch, as strictly as one that does. */
  public Verdict verifyVerdict(Certificate certificate) throws InvalidCertificateException {
    return authenticator.verifyVerdict(group, certificate);
  }

  void onFrame(int replicaIndex, Frame frame) {
    if (health.getFork() != null && !frame.hasStatusReply() && !frame.hasEpochNotice()) {
      return;
    }
    switch (frame.getKindCase()) {
      case LAUNCH_REPLY -> onLaunchReply(replicaIndex, frame.getLaunchReply(), false);
      case SUBMIT_REPLY -> onSubmitReply(replicaIndex, frame.getSubmitReply());
      case READ_REPLY -> {
        readBacklogs.get(replicaIndex).recordReply(frame.getReadReply().getRequestId());
        deliverReply(frame.getReadReply().getRequestId(), replicaIndex, frame);
      }
      case STATUS_REPLY -> deliverReply(frame.getStatusReply().getRequestId(), replicaIndex, frame);
      case EPOCH_NOTICE -> onNotice(replicaIndex, frame.getEpochNotice());
      case RELAY_REPLY -> onRelayReply(frame.getRelayReply());
      case RELAY_REFUSAL -> {
        if (router.isRelayAvailable() && replicaIndex == view.getLeaderIndex()) {
          requests.suspendRelay(frame.getRelayRefusal().getSequence());
        }
      }
      case EVIDENCE -> forkDetector.observeEvidence(frame.getEvidence());
      default -> {}
    }
  }

  void onConnected(int replicaIndex) {
    Fork fork = health.getFork();
    if (fork != null) {
      router.sendFrame(replicaIndex, Frame.newBuilder().setEvidence(fork.evidence()).build());
    }
    requests.listRequests().forEach(request -> request.onConnectionChanged(replicaIndex, true));
  }

  void onDisconnected(int replicaIndex) {
    health.setActive(replicaIndex, false);
    relay.discardKey(replicaIndex);
    if (replicaIndex == view.getLeaderIndex()) {
      requests.onLeaderDisconnected();
    }
    requests.listRequests().forEach(request -> request.onConnectionChanged(replicaIndex, false));
  }

  void distrustGroup(Fork fork) {
    health.setFork(fork);
    router.broadcastFrame(Frame.newBuilder().setEvidence(fork.evidence()).build());
  }

  void failPendingWork() {
    FencelineException failure = Objects.requireNonNull(health.findDistrust());
    if (launchHandler != null) {
      launchHandler.onDistrust(failure);
    }
    requests.listRequests().forEach(request -> request.onDistrust(failure));
  }

  private void onSubmitReply(int replicaIndex, SubmitReply reply) {
    if (replicaIndex == view.getLeaderIndex() && reply.hasOrderTimes()) {
      batcher.setIntervalMultiple(group, reply.getOrderTimes().getBlockIntervalMultiple());
    }
    submitter.onReply(replicaIndex, reply);
  }

  private void deliverReply(long requestId, int replicaIndex, Frame frame) {
    PendingRequest request = requests.findRequest(requestId);
    if (request != null) {
      request.onReply(replicaIndex, frame);
    }
  }

  /** The relay may have delayed the reply, so it must not lower the replica's epoch. */
  private void onRelayReply(RelayReply reply) {
    Frame frame = relay.unwrapReply(reply, membership.getConfig().getProtocolVersion());
    if (frame == null) {
      return;
    }
    int replicaIndex = reply.getReplicaIndex();
    if (frame.hasReadReply()) {
      onFrame(replicaIndex, frame);
    } else if (frame.hasLaunchReply()
        && frame.getLaunchReply().getEpoch() >= view.getReportedEpoch(replicaIndex)) {
      onLaunchReply(replicaIndex, frame.getLaunchReply(), true);
    }
  }

  private void onLaunchReply(int replicaIndex, LaunchReply reply, boolean isRelayed) {
    view.recordClock(replicaIndex, reply.getGroupClockMs(), isRelayed);
    view.recordReportedEpoch(replicaIndex, reply.getEpoch());
    if (launchHandler != null) {
      launchHandler.onReply(replicaIndex, reply);
    }
  }

  /** A notice means that the replica may have dropped every request that it has not answered. */
  private void onNotice(int replicaIndex, EpochNotice notice) {
    long reportedEpoch = notice.getEpoch();
    health.setStalled(replicaIndex, notice.getIsStalled());
    boolean wasActive = health.isActive(replicaIndex);
    health.setActive(replicaIndex, true);
    boolean isHighestEpoch = view.recordReportedEpoch(replicaIndex, reportedEpoch);
    if ((!wasActive || isHighestEpoch) && reportedEpoch <= view.getEpoch() + Quorums.GROUP_SIZE) {
      requests.resendRequests(replicaIndex);
    } else {
      // A liar can send any number of other notices, so they cost one resend for each tick at most.
      requests.resendRequestsAtNextTick(replicaIndex);
    }
  }
}
