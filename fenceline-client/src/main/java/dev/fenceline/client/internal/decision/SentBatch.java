package dev.fenceline.client.internal.decision;

import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Submit;
import dev.fenceline.protocol.wire.SubmitReply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A signed batch that has no verified reply yet. */
final class SentBatch {
  final Batches.Signed signed;
  final List<Submission> submissions;
  final long sentAtNanos;
  final RefusalTally refusals = new RefusalTally();

  long provenTimestamp;
  long retryAtNanos;
  long retryDelayNanos;

  /** The replicas that were sent the batch with all its parts. */
  int partRecipientMask;

  /** Whether the batch goes to all 7 replicas from now on. */
  boolean isBroadcast;

  long broadcastAtNanos;

  /** Whether a timeout caused the broadcast. */
  boolean isOverdue;

  boolean isRefused;
  boolean isProbe;
  boolean isUrgent;

  private @Nullable Frame frameWithParts;

  SentBatch(Batches.Signed signed, List<Submission> submissions, long nowNanos, long timeoutNanos) {
    this.signed = signed;
    this.submissions = submissions;
    this.sentAtNanos = nowNanos;
    this.retryDelayNanos = timeoutNanos;
    this.retryAtNanos = nowNanos + timeoutNanos;
  }

  boolean isPending() {
    for (Submission submission : submissions) {
      if (submission.isPending()) {
        return true;
      }
    }
    return false;
  }

  int countRequests() {
    int count = 0;
    for (Submission submission : submissions) {
      count += submission.isPending() ? 1 : 0;
    }
    return count;
  }

  /** Returns the frame with only the parts that {@code replicaIndex} has not acknowledged. */
  Frame createFrame(int replicaIndex) {
    return createFrame(part -> !part.getLaunch().isHeldBy(replicaIndex));
  }

  Frame getFrameWithParts() {
    if (frameWithParts == null) {
      frameWithParts = createFrame(part -> true);
    }
    return frameWithParts;
  }

  /**
   * Returns the results of {@code reply} under {@code receipt}, one for each request.
   *
   * @throws InvalidCertificateException if a result is missing, forged or names another request
   */
  List<Result> verifyResults(CertificateVerifier verifier, Receipt receipt, SubmitReply reply)
      throws InvalidCertificateException {
    if (reply.getResultsCount() != submissions.size()) {
      throw new InvalidCertificateException(
          "result count=%d; expected %d".formatted(reply.getResultsCount(), submissions.size()));
    }
    List<Result> results = new ArrayList<>(submissions.size());
    for (int index = 0; index < submissions.size(); index++) {
      Result result = verifier.verifyResult(receipt, reply.getResults(index));
      if (!submissions.get(index).isAnsweredBy(result, signed.digest(), index)) {
        throw new InvalidCertificateException(
            "the result at index " + index + " names another request");
      }
      results.add(result);
    }
    return results;
  }

  private Frame createFrame(Predicate<EncodedBranch.Part> isIncluded) {
    Submit.Builder submit = Submit.newBuilder().setBatch(signed.batch()).setIsUrgent(isUrgent);
    for (Submission submission : submissions) {
      for (EncodedBranch.Part part : submission.parts) {
        if (isIncluded.test(part)) {
          submit.addParts(part.getBytes());
        }
      }
    }
    return Frame.newBuilder().setSubmit(submit).build();
  }
}
