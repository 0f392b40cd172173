package dev.fenceline.client.internal.group;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.batch.IssuedTimestamps;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Submit;
import dev.fenceline.protocol.wire.SubmitReply;
import dev.fenceline.protocol.wire.TimestampProof;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Queues the requests for one group's log, and packs them into signed batches at each flush. */
public final class Submitter implements Batcher.Queue {
  private static final int MAX_BYTES = Limits.MAX_BATCH_BYTES - 1024;
  private static final int REQUEST_OVERHEAD_BYTES = 8;

  private final int group;
  private final Scheduler scheduler;
  private final Batcher batcher;
  private final BatchAuthenticator authenticator;
  private final BatchSender sender;
  private final CommitWindow window;
  private ArrayDeque<Submission> queuedSubmissions = new ArrayDeque<>();
  private boolean hasUrgentRequest;

  /**
   * Every batch carries it until a result shows that the group's clock has reached it. A reply
   * alone does not: votes and verdicts name no batch, so a leader can take them from another one.
   */
  private @Nullable TimestampProof timestampProof;

  Submitter(
      int group,
      Scheduler scheduler,
      Batcher batcher,
      BatchAuthenticator authenticator,
      BatchSender sender,
      CommitWindow window) {
    this.group = group;
    this.scheduler = scheduler;
    this.batcher = batcher;
    this.authenticator = authenticator;
    this.sender = sender;
    this.window = window;
  }

  /**
   * Queues a request, whose callback never runs inside this call. An urgent one does not wait for
   * the next flush, and asks the leader for an early block, unless the client is saturated.
   */
  public void submitRequest(Submission submission, boolean isUrgent) {
    submission.queuedNanos = scheduler.getMonotonicNanos();
    submission.enterWindow(window);
    queuedSubmissions.add(submission);
    if (!isUrgent || batcher.isSaturated()) {
      batcher.requestFlush(this);
    } else if (!hasUrgentRequest) {
      hasUrgentRequest = true;
      scheduler.execute(this::flushMessages);
    }
  }

  /** Makes the group's clock pass a commit timestamp before it executes any later batch. */
  public void requireTimestamp(TimestampProof proof) {
    if (timestampProof == null || proof.getTimestamp() > timestampProof.getTimestamp()) {
      timestampProof = proof;
    }
  }

  /** Returns whether the batches carry a timestamp proof of an expired key set. */
  public boolean hasExpiredTimestampProof(CertificateVerifier verifier) {
    return timestampProof != null
        && verifier.hasExpiredKeys(timestampProof.getVerdict().getProof());
  }

  @Override
  public int getGroup() {
    return group;
  }

  @Override
  public int getRequestCount() {
    return queuedSubmissions.size();
  }

  @Override
  public void flushMessages() {
    ArrayDeque<Submission> queue = queuedSubmissions;
    queuedSubmissions = new ArrayDeque<>();
    Submit pacing =
        Submit.newBuilder()
            .setIsUrgent(hasUrgentRequest)
            .setNextFlushUs((int) (batcher.getNextFlushDelayNanos(group) / 1000))
            .build();
    hasUrgentRequest = false;

    sendSubmissions(queue, pacing);
  }

  private void sendSubmissions(ArrayDeque<Submission> queue, Submit pacing) {
    queue.removeIf(submission -> !submission.isPending());
    while (!queue.isEmpty()) {
      List<Submission> submissions = pollBatch(queue);
      Batches.Signed signed = authenticator.signBatch(group, submissions, timestampProof);
      sender.sendBatch(signed, submissions, pacing);
    }
    sender.flushToLeader();
  }

  /** Sends those of {@code submissions} that are pending, apart from all queued requests. */
  private void resubmitRequests(List<Submission> submissions) {
    sendSubmissions(new ArrayDeque<>(submissions), Submit.getDefaultInstance());
  }

  void onReply(int replicaIndex, SubmitReply reply) {
    for (Result result : sender.onReply(replicaIndex, reply, this::resubmitRequests)) {
      if (timestampProof != null
          && timestampProof.getTimestamp() <= IssuedTimestamps.getIssuedTimestamp(result)) {
        timestampProof = null;
      }
    }
  }

  /** An oversized request goes alone and is refused, instead of blocking the queue. */
  private List<Submission> pollBatch(ArrayDeque<Submission> queue) {
    List<Submission> submissions = new ArrayList<>();
    int byteCount = timestampProof == null ? 0 : timestampProof.getSerializedSize();
    int partByteCount = 0;
    while (!queue.isEmpty() && submissions.size() < Limits.MAX_REQUESTS_PER_BATCH) {
      byteCount += queue.element().request.getSerializedSize() + REQUEST_OVERHEAD_BYTES;
      partByteCount += queue.element().countPartBytes();
      if (!submissions.isEmpty()
          && (byteCount > MAX_BYTES || partByteCount > Limits.MAX_BATCH_PART_BYTES)) {
        break;
      }
      submissions.add(queue.remove());
    }
    return submissions;
  }
}
