package dev.fenceline.client.internal.group;

import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.SubmitReply;
import dev.fenceline.protocol.wire.TimestampProof;
import dev.fenceline.protocol.wire.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Signs a client's batches, and verifies their replies. */
final class BatchAuthenticator {
  final ForkDetector forkDetector;

  private final Keyring keyring;
  private final LongSupplier nonces;
  private final CertificateVerifier verifier;

  BatchAuthenticator(Environment environment, LongSupplier nonces, Consumer<Fork> forkListener) {
    this.keyring = environment.keyring();
    this.nonces = nonces;
    this.verifier = new CertificateVerifier(environment.membership(), keyring);
    this.forkDetector = new ForkDetector(verifier, forkListener);
  }

  Batches.Signed signBatch(
      int group, List<Submission> submissions, @Nullable TimestampProof timestampProof) {
    List<Request> requests = new ArrayList<>(submissions.size());
    submissions.forEach(submission -> requests.add(submission.request));
    return Batches.signBatch(keyring, group, requests, nonces.getAsLong(), timestampProof);
  }

  Receipt verifyReceipt(int group, CommitProof proof) throws InvalidCertificateException {
    Receipt receipt = verifier.verifyProof(proof);
    forkDetector.observeProof(proof, receipt);
    if (receipt.getGroup() != group) {
      throw new InvalidCertificateException("the receipt is from group=" + receipt.getGroup());
    }
    long restartEpoch = verifier.getConfig().log().getRestartEpoch(group);
    if (restartEpoch != 0 && Restores.parseSignedReceipt(proof).getEpoch() < restartEpoch) {
      throw new InvalidCertificateException(
          "the proof is from before the group's restore with restart_epoch=" + restartEpoch);
    }
    return receipt;
  }

  /** Returns the default instance if the format 1 {@code certificate} has no verdict. */
  Verdict verifyVerdict(int group, Certificate certificate) throws InvalidCertificateException {
    Verdict verdict = verifier.verifyCertificate(certificate).result().getVerdict();
    verifyReceipt(group, certificate.getProof());
    forkDetector.observeOutcome(certificate, verdict);
    return verdict;
  }

  /**
   * Returns the results of {@code reply} under {@code receipt}, one for each request.
   *
   * @throws InvalidCertificateException if a result is missing, forged or names another request
   */
  List<Result> verifyResults(SentBatch batch, Receipt receipt, SubmitReply reply)
      throws InvalidCertificateException {
    List<Submission> submissions = batch.submissions;
    if (reply.getResultsCount() != submissions.size()) {
      throw new InvalidCertificateException(
          "result count=%d; expected %d".formatted(reply.getResultsCount(), submissions.size()));
    }
    List<Result> results = new ArrayList<>(submissions.size());
    var block = verifier.createResultVerifier(reply.getProof(), receipt);
    for (int index = 0; index < submissions.size(); index++) {
      Result result = block.verifyResult(reply.getResults(index));
      if (!submissions.get(index).isAnsweredBy(result, batch.signed.digest(), index)) {
        throw new InvalidCertificateException(
            "the result at index " + index + " names another request");
      }
      results.add(result);
    }
    return results;
  }
}
