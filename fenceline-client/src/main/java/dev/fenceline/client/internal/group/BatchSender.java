package dev.fenceline.client.internal.group;

import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Refusal;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Submit;
import dev.fenceline.protocol.wire.SubmitReply;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Chooses the first recipients of one group's batches, and handles the replies and refusals. */
final class BatchSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchSender.class);
  private static final int TIMEOUT_LATENCY_MULTIPLE = 4;
  private static final int MIN_OVERLOAD_REQUESTS = 64;

  private final int group;
  private final Principal self;
  private final Scheduler scheduler;
  private final BatchAuthenticator authenticator;
  private final GroupView view;
  private final ReplicaHealth health;
  private final Router router;
  private final RequestTable requests;
  private final LeaderProbe probe;

  /**
   * A leader controls the latency from which the timeout derives. Without this bound it could make
   * every request expire before a follower sees a batch.
   */
  private final long maxFirstTimeoutNanos;

  /**
   * The follower that also gets each batch while the leader is suspected. A leader that commits but
   * withholds its replies is never deposed, and would otherwise cost a timeout every time.
   */
  private int witnessIndex;

  private int warnedReplicaMask;

  BatchSender(
      int group,
      Environment environment,
      BatchAuthenticator authenticator,
      GroupView view,
      ReplicaHealth health,
      Router router,
      RequestTable requests) {
    this.group = group;
    this.self = environment.keyring().getPrincipal();
    this.scheduler = environment.scheduler();
    this.authenticator = authenticator;
    this.view = view;
    this.health = health;
    this.router = router;
    this.requests = requests;
    ClusterConfig config = environment.config();
    this.maxFirstTimeoutNanos =
        Math.min(
            Timing.toNanos(Timing.computeLifetimeMs(config, 0, 0)) / 4, Timing.MAX_TIMEOUT_NANOS);
    this.probe =
        new LeaderProbe(
            Timing.toNanos(config.getSetting(Setting.SLOW_LEADER_MARGIN_MS)),
            scheduler.getMonotonicNanos());
  }

  /** {@code pacing} holds the fields that tell the leader when to start a block. */
  SentBatch sendBatch(Batches.Signed signed, List<Submission> submissions, Submit pacing) {
    var batch =
        new SentBatch(
            router, health, router.authenticateBatch(self, group, signed), submissions, pacing);
    FencelineException distrust = health.findDistrust();
    if (distrust != null) {
      batch.failSubmissions(distrust);
      return batch;
    }
    long timeoutNanos =
        Math.max(Timing.MIN_TIMEOUT_NANOS, TIMEOUT_LATENCY_MULTIPLE * health.getLatencyNanos());
    requests.addRequest(
        signed.digest(), batch, Route.LEADER, Math.min(timeoutNanos, maxFirstTimeoutNanos));
    batch.latencyStartNanos = batch.sentAtNanos;
    int sentRequestCount = countSentRequests();
    batch.maxQueueingNanos = 2 * maxFirstTimeoutNanos;
    batch.isSentUnderLoad =
        sentRequestCount > LeaderProbe.MAX_REQUEST_COUNT || requests.countWaitingCommits() > 0;
    LeaderProbe.Mode mode =
        probe.selectMode(
            sentRequestCount, requests.getShare(), health.getLatencyNanos(), batch.sentAtNanos);
    batch.isProbe = mode == LeaderProbe.Mode.PROBE;
    int leaderIndex = view.getLeaderIndex();
    if (mode != LeaderProbe.Mode.LEADER
        || leaderIndex == GroupView.NO_REPLICA
        || !router.sendFrame(leaderIndex, batch.createFrame(leaderIndex))) {
      batch.switchToDirectRoute();
    } else if (health.isSuspected(ReplicaHealth.Duty.REPLY, leaderIndex)) {
      batch.sendToReplica(witnessIndex);
    }
    return batch;
  }

  /**
   * Returns the results that {@code reply} certifies, or none if it answers no batch. {@code
   * resubmitter} gets the requests that were refused only for the others in their batch.
   */
  List<Result> onReply(
      int replicaIndex, SubmitReply reply, Consumer<List<Submission>> resubmitter) {
    if (!(requests.findRequest(reply.getBatchDigest()) instanceof SentBatch batch)) {
      return List.of();
    }
    if (reply.hasRefusal()) {
      onRefusal(replicaIndex, batch, reply.getRefusal(), resubmitter);
      return List.of();
    }
    var trip =
        new RoundTrip(batch.sentAtNanos, scheduler.getMonotonicNanos(), reply.getOrderTimes());
    batch.submissions.forEach(submission -> submission.roundTrip = trip);
    try {
      Receipt receipt = authenticator.verifyReceipt(group, reply.getProof());
      List<Result> results = authenticator.verifyResults(batch, receipt, reply);
      requests.removeRequest(reply.getBatchDigest());
      recordReply(replicaIndex, batch);
      requests.recordReceipt(receipt, results.size());
      health.recordRoundTrip(trip.leaderTimes(), requests.countWaitingCommits() > 0);
      if (!Restores.awaitsAcceptance(receipt)) {
        // The operator can abandon an unsigned restore, which returns the group to a lower epoch.
        view.recordCertifiedEpoch(receipt.getEpoch());
      }
      deliverResults(batch, reply, results);
      return results;
    } catch (InvalidCertificateException exception) {
      if (batch.route == Route.LEADER) {
        logInvalidReply(replicaIndex, exception);
        batch.isOverdue = true;
        batch.switchToDirectRoute();
      }
      return List.of();
    }
  }

  void flushToLeader() {
    router.flushToLeader();
  }

  void onEpochChanged() {
    probe.onEpochChanged(scheduler.getMonotonicNanos());
    for (PendingRequest request : requests.listRequests()) {
      if (request instanceof SentBatch batch && view.getLeaderIndex() != GroupView.NO_REPLICA) {
        batch.route = Route.LEADER;
        batch.isOverdue = false;
        batch.latencyStartNanos = scheduler.getMonotonicNanos();
        // Otherwise the leader's own notice causes the copy.
        if (view.getReportedEpoch(view.getLeaderIndex()) >= view.getEpoch()) {
          batch.sendToReplica(view.getLeaderIndex());
        }
      }
    }
  }

  /** Warns once for each replica, so that a faulty one cannot fill the log. */
  private void logInvalidReply(int replicaIndex, InvalidCertificateException exception) {
    LOGGER
        .atLevel((warnedReplicaMask & 1 << replicaIndex) == 0 ? Level.WARN : Level.DEBUG)
        .log(
            "Ignored a reply from {}: {}",
            Principal.ofReplica(group, replicaIndex),
            exception.getMessage());
    warnedReplicaMask |= 1 << replicaIndex;
  }

  private void onRefusal(
      int replicaIndex, SentBatch batch, Refusal refusal, Consumer<List<Submission>> resubmitter) {
    if (refusal.getCode() == ErrorCode.MISSING_PARTS
        && (batch.partRecipientMask & 1 << replicaIndex) == 0) {
      batch.sendWithParts(replicaIndex);
    } else if (RefusalTally.isTransient(refusal)) {
      if (replicaIndex == view.getLeaderIndex()) {
        onLeaderRefusal(batch, refusal);
      }
    } else if (batch.refusals.addRefusal(replicaIndex, refusal)) {
      requests.removeRequest(batch.signed.digest());
      FencelineException failure = RefusalTally.createFailure(group, refusal);
      List<Submission> newWork =
          batch.submissions.stream().filter(each -> Batches.needsDiskSpace(each.request)).toList();
      if (refusal.getCode() == ErrorCode.DISK_FULL && !newWork.isEmpty()) {
        newWork.forEach(submission -> submission.fail(failure, false));
        resubmitter.accept(batch.submissions);
      } else {
        batch.failSubmissions(failure);
      }
    } else {
      batch.switchToDirectRoute();
    }
  }

  /**
   * An overloaded leader gets a pause, after which the followers can tell overload from censorship.
   * It refuses only a sender with a long queue, so any other refusal goes to the followers at once.
   */
  private void onLeaderRefusal(SentBatch batch, Refusal refusal) {
    if (refusal.getCode() == ErrorCode.RESOURCE_EXHAUSTED
        && countSentRequests() + requests.countWaitingCommits() >= MIN_OVERLOAD_REQUESTS) {
      batch.isRefused = true;
    } else {
      batch.switchToDirectRoute();
    }
  }

  private int countSentRequests() {
    int requestCount = 0;
    for (PendingRequest request : requests.listRequests()) {
      requestCount += request instanceof SentBatch batch ? batch.submissions.size() : 0;
    }
    return requestCount;
  }

  private void recordReply(int replicaIndex, SentBatch batch) {
    long nowNanos = scheduler.getMonotonicNanos();
    health.recordCommit(batch.sentAtNanos, nowNanos);
    requests.recordAnswers(batch.countUnanswered(), nowNanos);
    int leaderIndex = view.getLeaderIndex();
    if (batch.isOverdue && leaderIndex != GroupView.NO_REPLICA && replicaIndex != leaderIndex) {
      witnessIndex = replicaIndex;
      health.suspectReplicas(ReplicaHealth.Duty.REPLY, 1 << leaderIndex);
    }
    if (batch.isProbe) {
      probe.recordProbe(
          nowNanos - batch.sentAtNanos,
          health.getLatencyNanos(),
          health.getTargetDelayNanos(),
          nowNanos);
    }
    health.recordLatency(nowNanos - batch.latencyStartNanos);
  }

  private void deliverResults(SentBatch batch, SubmitReply reply, List<Result> results) {
    for (int index = 0; index < results.size(); index++) {
      Result result = results.get(index);
      Certificate certificate =
          CertificateVerifier.createCertificate(reply.getResults(index), reply.getProof());
      if (result.hasVerdict()) {
        authenticator.forkDetector.observeOutcome(certificate, result.getVerdict());
      }
      FencelineException distrust = health.findDistrust();
      if (distrust == null) {
        batch.submissions.get(index).complete(group, result, certificate);
      } else {
        batch.submissions.get(index).fail(distrust, false);
      }
    }
  }
}
