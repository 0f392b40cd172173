package dev.fenceline.protocol.certificate;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.batch.VoteTally;
import dev.fenceline.protocol.certificate.CertificateVerifier.CertifiedResult;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CertifiedVote;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.Vote;
import java.util.ArrayList;
import java.util.List;

/** Certificates of format 2: the votes that commit a parallel attempt. See docs/certificates.md. */
public final class VoteCertificates {
  public static final int FORMAT_VERSION = 2;

  /** Extracts the result of a format 1 certificate, with or without verifying it. */
  public interface ResultReader {
    CertifiedResult readResult(Certificate certificate) throws InvalidCertificateException;
  }

  private VoteCertificates() {}

  /** Combines the format 1 certificates of the votes on the serialized {@code attempt}. */
  public static Certificate createCertificate(
      ByteString attempt, Certificate homeVote, List<Certificate> participantVotes) {
    Certificate.Builder certificate =
        homeVote.toBuilder().setFormatVersion(FORMAT_VERSION).setAttempt(attempt);
    for (Certificate vote : participantVotes) {
      certificate.addParticipantVotes(
          CertifiedVote.newBuilder().setIncluded(vote.getIncluded()).setProof(vote.getProof()));
    }
    return certificate.build();
  }

  /** Lists the format 1 certificates in a certificate of either format, the home group's first. */
  public static List<Certificate> splitCertificate(Certificate certificate) {
    if (certificate.getFormatVersion() != FORMAT_VERSION) {
      return List.of(certificate);
    }
    List<Certificate> votes = new ArrayList<>();
    votes.add(
        CertificateVerifier.createCertificate(certificate.getIncluded(), certificate.getProof()));
    for (CertifiedVote vote : certificate.getParticipantVotesList()) {
      votes.add(CertificateVerifier.createCertificate(vote.getIncluded(), vote.getProof()));
    }
    return votes;
  }

  /**
   * Returns what a certificate of either format states. For format 2, that is the verdict which its
   * votes determine, with the receipt of the home group's vote.
   */
  public static CertifiedResult readAnyFormat(Certificate certificate, ResultReader reader)
      throws InvalidCertificateException {
    if (certificate.getFormatVersion() != FORMAT_VERSION) {
      return reader.readResult(certificate);
    }
    List<CertifiedResult> votes = new ArrayList<>();
    for (Certificate vote : splitCertificate(certificate)) {
      votes.add(reader.readResult(vote));
    }
    Receipt homeReceipt = votes.get(0).receipt();
    VoteTally tally =
        new VoteTally(
            parseAttempt(certificate.getAttempt()),
            Digests.computeDigest(Digests.Domain.ATTEMPT, certificate.getAttempt()),
            homeReceipt.getGroup());
    for (CertifiedResult certified : votes) {
      int group = certified.receipt().getGroup();
      Vote vote = certified.result().getVote();
      if (vote.hasDeclined() || !tally.addVote(group, vote)) {
        throw new InvalidCertificateException(
            "the result of group="
                + group
                + " is repeated or declined, or is no vote that the attempt asks for");
      }
    }
    Verdict verdict = tally.deriveVerdict();
    if (verdict == null || verdict.getOutcome().getKind() != OutcomeKind.COMMITTED) {
      throw new InvalidCertificateException("the votes commit no candidate");
    }
    return new CertifiedResult(homeReceipt, Result.newBuilder().setVerdict(verdict).build());
  }

  /**
   * Like {@link #readAnyFormat}, without verifying a proof.
   *
   * @throws IllegalArgumentException if {@code certificate} is malformed
   */
  public static CertifiedResult parseAnyFormat(Certificate certificate) {
    try {
      return readAnyFormat(certificate, VoteCertificates::parseResult);
    } catch (InvalidCertificateException exception) {
      throw new IllegalArgumentException(exception.getMessage(), exception);
    }
  }

  private static CertifiedResult parseResult(Certificate certificate)
      throws InvalidCertificateException {
    if (certificate.getProof().getReceiptsCount() == 0) {
      throw new InvalidCertificateException("the certificate has no receipt");
    }
    try {
      return new CertifiedResult(
          Receipt.parseFrom(certificate.getProof().getReceipts(0)),
          Result.parseFrom(certificate.getIncluded().getResult()));
    } catch (InvalidProtocolBufferException exception) {
      throw new InvalidCertificateException(
          "malformed receipt or result: " + exception.getMessage());
    }
  }

  private static Attempt parseAttempt(ByteString bytes) throws InvalidCertificateException {
    try {
      Attempt attempt = Attempt.parseFrom(bytes);
      if (!attempt.getIsParallel()) {
        throw new InvalidCertificateException("the attempt has is_parallel=false");
      }
      return attempt;
    } catch (InvalidProtocolBufferException exception) {
      throw new InvalidCertificateException("malformed attempt: " + exception.getMessage());
    }
  }
}
