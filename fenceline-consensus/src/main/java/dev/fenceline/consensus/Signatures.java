package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.KeyReplacement;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.crypto.Keyring.Domain;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.EpochProof;
import dev.fenceline.protocol.wire.EpochReport;
import dev.fenceline.protocol.wire.ReplicaSignature;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Signs this replica's statements and verifies those of its group. */
final class Signatures {
  static final int MAX_SIGNATURE_BYTES = 64;

  private final Keyring keyring;
  private final CertificateVerifier verifier;
  private final int group;
  private final LongSupplier currentEpoch;

  Signatures(Environment environment, LongSupplier currentEpoch) {
    this.currentEpoch = currentEpoch;
    keyring =
        new MemoizingKeyring(
            environment.keyring(),
            environment.config().getPublicKey(environment.keyring().getPrincipal()));
    verifier = new CertificateVerifier(environment.membership(), keyring);
    group = keyring.getPrincipal().group();
  }

  ByteString sign(Domain domain, ByteString statement) {
    return keyring.sign(domain, statement);
  }

  boolean isValid(int signerIndex, Domain domain, ByteString statement, ByteString signature) {
    return signerIndex >= 0
        && signerIndex < Quorums.GROUP_SIZE
        && isSignedBy(Principal.ofReplica(group, signerIndex), domain, statement, signature);
  }

  /** Uses the key of the statement's epoch. A single commit vote counts only in the current one. */
  private boolean isSignedBy(
      Principal signer, Domain domain, ByteString statement, ByteString signature) {
    long epoch =
        domain == Domain.COMMIT
            ? currentEpoch.getAsLong()
            : ConsensusEncoding.decodeEpoch(statement);
    return keyring.verifyWithKey(
        signer, verifier.getConfig().getReplicaKey(signer, epoch), domain, statement, signature);
  }

  /**
   * Returns whether retired keys could forge a certificate of {@code epoch}, which is then ignored.
   */
  boolean isExpired(long epoch) {
    return verifier.getConfig().log().isKeySetExpired(group, epoch);
  }

  long getKeyEpoch() {
    return verifier.getConfig().log().getKeyEpoch(group);
  }

  /** Returns the first epoch in which this replica's key signs. */
  long getOwnStartEpoch() {
    return verifier.getConfig().log().listReplacements(group).stream()
        .filter(replacement -> replacement.replica().equals(keyring.getPrincipal()))
        .mapToLong(KeyReplacement::startEpoch)
        .max()
        .orElse(0);
  }

  boolean isExpired(CommitProof proof) {
    return verifier.hasExpiredKeys(proof);
  }

  void verifyCertificate(BlockCertificate certificate) throws InvalidMessageException {
    switch (certificate) {
      case BlockCertificate.Prepared prepared ->
          verifyQuorum(
              Domain.PREPARE,
              ConsensusEncoding.encodePrepareVote(group, prepared.message().getBlock()),
              prepared.message().getSignaturesList());
      case BlockCertificate.Committed committed -> verifyCommitProof(committed.message());
    }
  }

  void verifyEpochProof(EpochProof proof) throws InvalidMessageException {
    if (proof.getSerializedSize() > 2 * BlockCertificate.MAX_BYTES) {
      throw new InvalidMessageException("epoch proof size=" + proof.getSerializedSize());
    }
    if (proof.getSuspectsCount() > 0) {
      int skipCount = proof.getSkipCount();
      checkSkipCount(skipCount);
      ByteString statement =
          ConsensusEncoding.encodeSuspect(group, proof.getEpoch() - 1 - skipCount, skipCount);
      verifyQuorum(Domain.SUSPECT, statement, proof.getSuspectsList());
      return;
    }
    BlockCertificate certificate =
        proof.hasCommitProof()
            ? BlockCertificate.parseCommitted(proof.getCommitProof())
            : BlockCertificate.parsePrepared(proof.getPrepareCertificate());
    if (certificate.rank().epoch() != proof.getEpoch()) {
      throw new InvalidMessageException(
          "a certificate of " + certificate.rank() + " does not prove epoch=" + proof.getEpoch());
    }
    verifyCertificate(certificate);
  }

  static void checkSkipCount(int skipCount) throws InvalidMessageException {
    if (skipCount < 0 || skipCount >= Quorums.GROUP_SIZE) {
      throw new InvalidMessageException("skip_count=" + skipCount + " is not between 0 and 6");
    }
  }

  void verifyReport(long epoch, EpochReport report) throws InvalidMessageException {
    ByteString statement = ConsensusEncoding.encodeReport(group, epoch, report);
    verifySignature(
        report.getReplicaIndex(), Domain.EPOCH_REPORT, statement, report.getSignature());
  }

  /** Verifies that {@code reports} allow the first block of {@code epoch} to extend a parent. */
  void verifyReports(long epoch, List<EpochReport> reports, Rank parentRank)
      throws InvalidMessageException {
    checkSigners(reports.stream().map(EpochReport::getReplicaIndex).toList());
    for (EpochReport report : reports) {
      if (Rank.fromReport(report).isAbove(parentRank)) {
        throw new InvalidMessageException(
            "a report of " + Rank.fromReport(report) + " outranks the parent at " + parentRank);
      }
      verifyReport(epoch, report);
    }
  }

  void verifySignature(int signerIndex, Domain domain, ByteString statement, ByteString signature)
      throws InvalidMessageException {
    if (!isValid(signerIndex, domain, statement, signature)) {
      throw new InvalidMessageException(
          "invalid " + domain + " signature of replica_index=" + signerIndex);
    }
  }

  private void verifyCommitProof(CommitProof proof) throws InvalidMessageException {
    try {
      int proofGroup = verifier.verifyProof(proof).getGroup();
      if (proofGroup != group) {
        throw new InvalidMessageException("the commit proof is from group=" + proofGroup);
      }
    } catch (InvalidCertificateException exception) {
      throw new InvalidMessageException("invalid commit proof: " + exception.getMessage());
    }
  }

  private void verifyQuorum(Domain domain, ByteString statement, List<ReplicaSignature> signatures)
      throws InvalidMessageException {
    if (isExpired(ConsensusEncoding.decodeEpoch(statement))) {
      throw new InvalidMessageException(
          "the " + domain + " signatures are from an expired key set");
    }
    List<Integer> indexes = new ArrayList<>(signatures.size());
    for (ReplicaSignature signature : signatures) {
      indexes.add(signature.getReplicaIndex());
    }
    checkSigners(indexes);
    for (ReplicaSignature signature : signatures) {
      verifySignature(signature.getReplicaIndex(), domain, statement, signature.getSignature());
    }
  }

  private static void checkSigners(List<Integer> indexes) throws InvalidMessageException {
    if (indexes.size() != Quorums.QUORUM) {
      throw new InvalidMessageException(
          "signature count=%d; expected %d".formatted(indexes.size(), Quorums.QUORUM));
    }
    for (int position = 1; position < indexes.size(); position++) {
      if (indexes.get(position) <= indexes.get(position - 1)) {
        throw new InvalidMessageException("signers=" + indexes + " are repeated or out of order");
      }
    }
  }
}
