package dev.fenceline.client.internal.decision;

import com.google.protobuf.ByteString;
import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Refusal;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.SubmitReply;
import dev.fenceline.protocol.wire.TimestampProof;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Signs one group's requests in batches, sends them until they commit and verifies the replies. */
final class Submitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(Submitter.class);

  private static final long MIN_TIMEOUT_NANOS = ClientContext.toNanos(150);
  private static final long MAX_TIMEOUT_NANOS = ClientContext.toNanos(2000);
  private static final int MIN_OVERLOAD_REQUESTS = 64;
  private static final long WITNESS_NANOS = ClientContext.toNanos(5000);

  final BatchPacer pacer;

  private final ClientContext context;
  private final GroupLink link;

  /**
   * A leader controls the latency from which the timeout derives. Without this bound it could make
   * every attempt expire before a follower sees a batch.
   */
  private final long maxFirstTimeoutNanos;

  private final LeaderProbe probe;
  private final RequestQueue queue = new RequestQueue();
  private final Map<ByteString, SentBatch> sentBatches = new LinkedHashMap<>();

  /** Every batch carries it until one that did has committed. */
  private @Nullable TimestampProof timestampProof;

  private long lastFlushNanos;
  private boolean isFlushPending;
  private boolean hasUrgentRequest;
  private Scheduler.@Nullable Timer flushTimer;
  private long flushAtNanos;
  private int warnedReplicaMask;

  /**
   * A follower that also gets each batch until {@code witnessEndNanos}, or -1. A leader that
   * commits but withholds its replies is never deposed, and would otherwise cost a timeout every
   * time.
   */
  private int witnessIndex = -1;

  private long witnessEndNanos;

  Submitter(ClientContext context, GroupLink link) {
    this.context = context;
    this.link = link;
    this.pacer = new BatchPacer(context.getNowNanos());
    this.maxFirstTimeoutNanos =
        Math.min(
            ClientContext.toNanos(AttemptRun.computeLifetimeMs(context.config, 0)) / 4,
            MAX_TIMEOUT_NANOS);
    this.probe =
        new LeaderProbe(
            context.getSettingNanos(Setting.SLOW_LEADER_MARGIN_MS), context.getNowNanos());
  }

  /** Queues a request. Its callback never runs inside this call. */
  void submit(Submission submission) {
    submit(submission, false);
  }

  /** An urgent request skips the gap between batches, and asks the leader for an early block. */
  void submit(Submission submission, boolean isUrgent) {
    queue.addRequest(submission);
    pacer.recordRequest(context.getNowNanos());
    hasUrgentRequest |= isUrgent;
    requestFlush(0);
  }

  /** Makes the group's clock pass a commit timestamp before it executes any later batch. */
  void requireTimestamp(TimestampProof proof) {
    if (timestampProof == null || proof.getTimestamp() > timestampProof.getTimestamp()) {
      timestampProof = proof;
    }
  }

  void flushQueue() {
    isFlushPending = false;
    if (flushTimer != null) {
      flushTimer.cancel();
      flushTimer = null;
    }
    FencelineException distrust = link.findDistrust();
    if (distrust != null) {
      failSubmissions(distrust);
      return;
    }
    while (!queue.isEmpty()) {
      List<Submission> submissions =
          queue.pollBatch(timestampProof == null ? 0 : timestampProof.getSerializedSize());
      if (submissions.isEmpty()) {
        return;
      }
      sendBatch(submissions);
    }
  }

  void onReply(int replicaIndex, SubmitReply reply) {
    SentBatch batch = sentBatches.get(reply.getBatchDigest());
    if (batch == null) {
      return;
    }
    if (reply.hasRefusal()) {
      onRefusal(replicaIndex, batch, reply.getRefusal());
      return;
    }
    try {
      Receipt receipt = context.verifier.verifyProof(reply.getProof());
      context.forkDetector.observeProof(reply.getProof(), receipt);
      if (receipt.getGroup() != link.group) {
        throw new InvalidCertificateException("the receipt is from group=" + receipt.getGroup());
      }
      List<Result> results = batch.verifyResults(context.verifier, receipt, reply);
      sentBatches.remove(reply.getBatchDigest());
      if (timestampProof != null && timestampProof.getTimestamp() <= batch.provenTimestamp) {
        timestampProof = null;
      }
      recordLatency(replicaIndex, batch);
      link.backlog.recordAnswers(batch.countRequests());
      link.advanceEpoch(receipt.getEpoch());
      deliverResults(batch, reply, results);
    } catch (InvalidCertificateException exception) {
      if (!batch.isBroadcast) {
        logInvalidReply(replicaIndex, exception);
        batch.isOverdue = true;
        broadcastBatch(batch);
      }
    }
  }

  /** Warns once for each replica, so that a faulty one cannot fill the log. */
  private void logInvalidReply(int replicaIndex, InvalidCertificateException exception) {
    LOGGER
        .atLevel((warnedReplicaMask & 1 << replicaIndex) == 0 ? Level.WARN : Level.DEBUG)
        .log(
            "Ignored a reply from {}: {}",
            Principal.ofReplica(link.group, replicaIndex),
            exception.getMessage());
    warnedReplicaMask |= 1 << replicaIndex;
  }

  void onEpochChanged() {
    witnessIndex = -1;
    probe.onEpochChanged(context.getNowNanos());
    resendBatches(Quorums.getLeaderIndex(link.getEpoch()));
  }

  void onDisconnected(int replicaIndex) {
    for (SentBatch batch : sentBatches.values()) {
      if (!batch.isBroadcast && isLeader(replicaIndex)) {
        broadcastBatch(batch);
      }
    }
  }

  /** Resends what {@code replicaIndex} should hold, since it may have dropped it. */
  void resendBatches(int replicaIndex) {
    for (SentBatch batch : sentBatches.values()) {
      if (batch.isBroadcast || isLeader(replicaIndex)) {
        sendWithParts(replicaIndex, batch);
      }
    }
  }

  /** Returns whether a batch is in flight. */
  boolean onTick(long nowNanos) {
    if (sentBatches.values().removeIf(batch -> !batch.isPending()) && !queue.isEmpty()) {
      requestFlush(0);
    }
    link.backlog.addRequests(queue.countRequests(), 0);
    for (SentBatch batch : sentBatches.values()) {
      link.backlog.addRequests(batch.countRequests(), nowNanos - batch.sentAtNanos);
      if (nowNanos - batch.retryAtNanos >= 0) {
        batch.isOverdue |= !batch.isBroadcast && !batch.isRefused;
        batch.retryDelayNanos = Math.min(2 * batch.retryDelayNanos, MAX_TIMEOUT_NANOS);
        batch.retryAtNanos = nowNanos + batch.retryDelayNanos;
        broadcastBatch(batch);
      }
    }
    return !sentBatches.isEmpty();
  }

  void failSubmissions(FencelineException failure) {
    List<Submission> failed = queue.removeAll();
    sentBatches.values().forEach(batch -> failed.addAll(batch.submissions));
    sentBatches.clear();
    failed.forEach(submission -> submission.fail(failure, false));
  }

  /** Flushes after {@code lingerNanos}, and while a batch is in flight also after the gap. */
  private void requestFlush(long lingerNanos) {
    if (isFlushPending) {
      return;
    }
    long nowNanos = context.getNowNanos();
    long delayNanos =
        sentBatches.isEmpty() || hasUrgentRequest
            ? lingerNanos
            : Math.max(lingerNanos, lastFlushNanos + pacer.computeGapNanos() - nowNanos);
    if (delayNanos == 0) {
      isFlushPending = true;
      context.scheduler.execute(this::flushQueue);
    } else if (flushTimer == null || nowNanos + delayNanos - flushAtNanos < 0) {
      if (flushTimer != null) {
        flushTimer.cancel();
      }
      flushAtNanos = nowNanos + delayNanos;
      flushTimer = context.scheduler.schedule(delayNanos, this::flushQueue);
    }
  }

  private void sendBatch(List<Submission> submissions) {
    List<Request> requests = new ArrayList<>(submissions.size());
    submissions.forEach(submission -> requests.add(submission.request));
    Batches.Signed signed =
        Batches.signBatch(
            context.environment.keyring(),
            link.group,
            requests,
            context.createMessageId(),
            timestampProof);
    lastFlushNanos = context.getNowNanos();
    long timeoutNanos =
        Math.min(Math.max(MIN_TIMEOUT_NANOS, 4 * pacer.getLatencyNanos()), maxFirstTimeoutNanos);
    SentBatch batch = new SentBatch(signed, submissions, lastFlushNanos, timeoutNanos);
    batch.provenTimestamp = timestampProof == null ? 0 : timestampProof.getTimestamp();
    sentBatches.put(signed.digest(), batch);
    context.requestTick();
    int leaderIndex = Quorums.getLeaderIndex(link.getEpoch());
    LeaderProbe.Mode mode =
        probe.selectMode(
            sentBatches.size() * batch.countRequests(), pacer.getLatencyNanos(), lastFlushNanos);
    batch.isUrgent = hasUrgentRequest;
    hasUrgentRequest = false;
    batch.isProbe = mode == LeaderProbe.Mode.PROBE;
    if (mode != LeaderProbe.Mode.DIRECT
        || !isLeader(leaderIndex)
        || !link.send(leaderIndex, batch.createFrame(leaderIndex))) {
      broadcastBatch(batch);
    } else if (witnessIndex >= 0 && lastFlushNanos - witnessEndNanos < 0) {
      sendWithParts(witnessIndex, batch);
    }
  }

  private boolean isLeader(int replicaIndex) {
    return link.getEpoch() != GroupLink.UNKNOWN_EPOCH
        && Quorums.getLeaderIndex(link.getEpoch()) == replicaIndex;
  }

  private void broadcastBatch(SentBatch batch) {
    if (!batch.isBroadcast) {
      batch.isBroadcast = true;
      batch.broadcastAtNanos = context.getNowNanos();
    }
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      sendWithParts(index, batch);
    }
  }

  private void sendWithParts(int replicaIndex, SentBatch batch) {
    batch.partRecipientMask |= 1 << replicaIndex;
    link.send(replicaIndex, batch.getFrameWithParts());
  }

  private void onRefusal(int replicaIndex, SentBatch batch, Refusal refusal) {
    if (refusal.getCode() == ErrorCode.MISSING_PARTS
        && (batch.partRecipientMask & 1 << replicaIndex) == 0) {
      sendWithParts(replicaIndex, batch);
    } else if (RefusalTally.isTransient(refusal)) {
      if (isLeader(replicaIndex)) {
        onLeaderRefusal(batch, refusal);
      }
    } else if (batch.refusals.addRefusal(replicaIndex, refusal)) {
      sentBatches.remove(batch.signed.digest());
      failBatch(batch, RefusalTally.createFailure(link.group, refusal));
    } else if (!batch.isBroadcast) {
      broadcastBatch(batch);
    }
  }

  /**
   * An overloaded leader gets a pause, after which the followers can tell overload from censorship.
   * It refuses only a sender with a long queue, so any other refusal goes to the followers at once.
   */
  private void onLeaderRefusal(SentBatch batch, Refusal refusal) {
    int requestCount = 0;
    for (SentBatch sent : sentBatches.values()) {
      requestCount += sent.submissions.size();
    }
    if (refusal.getCode() == ErrorCode.RESOURCE_EXHAUSTED
        && requestCount >= MIN_OVERLOAD_REQUESTS) {
      batch.isRefused = true;
    } else if (!batch.isBroadcast) {
      broadcastBatch(batch);
    }
  }

  private void failBatch(SentBatch batch, FencelineException failure) {
    batch.submissions.forEach(submission -> submission.fail(failure, false));
    requestFlush(0);
  }

  private void recordLatency(int replicaIndex, SentBatch batch) {
    long nowNanos = context.getNowNanos();
    if (batch.isProbe) {
      probe.recordProbe(nowNanos - batch.sentAtNanos, pacer.getLatencyNanos(), nowNanos);
    }
    if (batch.isOverdue && !isLeader(replicaIndex)) {
      witnessIndex = replicaIndex;
      witnessEndNanos = nowNanos + WITNESS_NANOS;
    }
    // The pause after a refusal is the timeout itself, which must not feed its own estimate.
    long startNanos =
        batch.isRefused && batch.isBroadcast ? batch.broadcastAtNanos : batch.sentAtNanos;
    pacer.recordLatency(nowNanos - startNanos);
  }

  private void deliverResults(SentBatch batch, SubmitReply reply, List<Result> results) {
    for (int index = 0; index < results.size(); index++) {
      Result result = results.get(index);
      Certificate certificate =
          CertificateVerifier.createCertificate(reply.getResults(index), reply.getProof());
      if (result.hasVerdict()) {
        context.forkDetector.observeOutcome(certificate, result.getVerdict());
      }
      FencelineException distrust = link.findDistrust();
      if (distrust == null) {
        batch.submissions.get(index).complete(link.group, result, certificate);
      } else {
        batch.submissions.get(index).fail(distrust, false);
      }
    }
    if (!queue.isEmpty() && (flushTimer == null || queue.countRequests() > 0)) {
      requestFlush(0);
    }
  }
}
