package dev.fenceline.server.storage.backup;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.ConsensusEncoding;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.protocol.wire.PrepareCertificate;
import dev.fenceline.protocol.wire.ReplicaSignature;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.log.LogReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Verifies the certificate and the commit proof by which {@link RestartChoice} ranks a backup, so
 * that a faulty replica cannot outrank the others.
 */
public record LogSignatures(CertificateVerifier verifier, int group) {
  /** Throws unless 5 replicas have signed both ranks of {@code summary}. */
  public void verifyBackup(Path backup, LogSummary summary) throws IOException {
    List<ByteString> records = new ArrayList<>();
    try (LogReader reader = new LogReader(backup.resolve(DataDirectory.LOG_DIRECTORY))) {
      reader.visitRecords(
          (_, record) -> {
            BlockId rank = LogSummary.EMPTY.addRecord(record).certified();
            if (rank.getSequence() > 0
                && LogSummary.BY_RANK.compare(rank, summary.committed()) >= 0) {
              records.add(record);
            }
          });
    }
    if (!areRanksSigned(records, summary)) {
      throw new IOException(
          "backup %s claims a certificate with epoch=%d and sequence=%d, but it or the last commit proof lacks 5 valid signatures. Its replica is faulty, or this host's membership.json is out of date; omit that backup, or update the file"
              .formatted(
                  backup, summary.certified().getEpoch(), summary.certified().getSequence()));
    }
  }

  boolean areRanksSigned(List<ByteString> records, LogSummary summary) {
    LogSummary signed = LogSummary.EMPTY;
    for (ByteString bytes : records) {
      LogRecord record = LogSummary.parseRecord(bytes);
      if ((record.hasCommitProof() && isValid(record.getCommitProof()))
          || (record.hasPrepareCertificate() && isValid(record.getPrepareCertificate()))) {
        signed = signed.addRecord(bytes);
      }
    }
    return LogSummary.BY_CERTIFICATE.compare(signed, summary) == 0
        && signed.committed().equals(summary.committed())
        && signed.pendingRestore().equals(summary.pendingRestore());
  }

  /** A backup may precede any key replacement, so its keys need no pin. */
  private boolean isValid(CommitProof proof) {
    try {
      return verifier.withoutPins().verifyProof(proof).getGroup() == group;
    } catch (InvalidCertificateException _) {
      return false;
    }
  }

  private boolean isValid(PrepareCertificate certificate) {
    return certificate.getSignaturesList().stream()
            .filter(signature -> isValid(certificate.getBlock(), signature))
            .map(ReplicaSignature::getReplicaIndex)
            .distinct()
            .count()
        >= Quorums.QUORUM;
  }

  private boolean isValid(BlockId block, ReplicaSignature signature) {
    if (Integer.compareUnsigned(signature.getReplicaIndex(), Quorums.GROUP_SIZE) >= 0) {
      return false;
    }
    Principal signer = Principal.ofReplica(group, signature.getReplicaIndex());
    return verifier
        .getKeyring()
        .verifyWithKey(
            signer,
            verifier.getConfig().getReplicaKey(signer, block.getEpoch()),
            Keyring.Domain.PREPARE,
            ConsensusEncoding.encodePrepareVote(group, block),
            signature.getSignature());
  }
}
