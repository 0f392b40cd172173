package dev.fenceline.client.internal.group;

import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Submit;
import java.util.List;
import java.util.function.Predicate;

/** A signed batch that has no verified reply yet. */
final class SentBatch extends PendingRequest {
  private static final int MAX_REPEATED_PART_BYTES = 128 << 10;

  final Batches.Signed signed;
  final List<Submission> submissions;
  final RefusalTally refusals = new RefusalTally();

  long latencyStartNanos;

  /** The replicas whose latest copy of the batch had all its parts. */
  int partRecipientMask;

  /** Whether the leader has let the batch time out, or has sent an invalid reply. */
  boolean isOverdue;

  boolean isRefused;
  boolean isProbe;

  /** Up to this age, the batch does not time out behind earlier ones. */
  long maxQueueingNanos;

  /** Whether the client had so many requests in flight that they explain a delay. */
  boolean isSentUnderLoad;

  private final Router router;
  private final ReplicaHealth health;
  private final Submit pacing;

  SentBatch(
      Router router,
      ReplicaHealth health,
      Batches.Signed signed,
      List<Submission> submissions,
      Submit pacing) {
    this.health = health;
    this.router = router;
    this.signed = signed;
    this.submissions = submissions;
    this.pacing = pacing;
  }

  void failSubmissions(FencelineException failure) {
    submissions.forEach(submission -> submission.fail(failure, false));
  }

  @Override
  protected boolean isPending() {
    return countUnanswered() > 0;
  }

  @Override
  protected int countUnanswered() {
    int count = 0;
    for (Submission submission : submissions) {
      count += submission.isPending() ? 1 : 0;
    }
    return count;
  }

  /**
   * Returns whether the batch's timeout is deferred. A leader orders a client's batches in turn, so
   * a copy of the oldest one suffices for the followers to time it, unless a batch is overtaken.
   */
  boolean isQueued(boolean hasEarlierBatch, long ageNanos, long nowNanos) {
    return ageNanos < maxQueueingNanos
        && !health.isOvertaken(sentAtNanos)
        && ((hasEarlierBatch && !isRefused) || (isSentUnderLoad && health.isCommitting(nowNanos)));
  }

  /**
   * Omits the parts that the replica has acknowledged, and large ones, whose copies could fill a
   * slow link faster than it drains. A replica that lacks one answers with {@code MISSING_PARTS}.
   */
  @Override
  protected void sendToReplica(int replicaIndex) {
    Frame frame = createFrame(replicaIndex);
    if (frame.getSerializedSize() - signed.batch().getSerializedSize() > MAX_REPEATED_PART_BYTES) {
      frame = createFrame(part -> false);
    }
    int partCount = submissions.stream().mapToInt(submission -> submission.parts.size()).sum();
    partRecipientMask &= ~(1 << replicaIndex);
    partRecipientMask |= frame.getSubmit().getPartsCount() == partCount ? 1 << replicaIndex : 0;
    router.sendFrame(replicaIndex, frame);
  }

  void sendWithParts(int replicaIndex) {
    partRecipientMask |= 1 << replicaIndex;
    router.sendFrame(replicaIndex, createFrame(part -> true));
  }

  @Override
  protected void onTimeout(long nowNanos) {
    if (route == Route.LEADER && isRefused) {
      // The pause after a refusal is the timeout itself, which must not feed its own estimate.
      latencyStartNanos = nowNanos;
    } else if (route == Route.LEADER) {
      isOverdue = true;
    }
  }

  @Override
  protected void onDistrust(FencelineException failure) {
    failSubmissions(failure);
  }

  /** Returns the frame with only the parts that {@code replicaIndex} has not acknowledged. */
  Frame createFrame(int replicaIndex) {
    return createFrame(part -> !part.isHeldBy(replicaIndex));
  }

  private Frame createFrame(Predicate<Submission.Attachment> isIncluded) {
    Submit.Builder submit = pacing.toBuilder().setBatch(signed.batch());
    for (Submission submission : submissions) {
      for (Submission.Attachment part : submission.parts) {
        if (isIncluded.test(part)) {
          submit.addParts(part.getBytes());
        }
      }
    }
    return Frame.newBuilder().setSubmit(submit).build();
  }
}
