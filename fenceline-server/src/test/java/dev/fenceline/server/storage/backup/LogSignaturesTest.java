package dev.fenceline.server.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.ConsensusEncoding;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.protocol.wire.PrepareCertificate;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.server.storage.StorageFixture;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LogSignaturesTest {
  private static final LogRecord SIGNED = createCertificate(1, 8, 0, 1, 2, 3, 4);

  @Test
  void acceptsACertificateOfFiveReplicas() {
    assertThat(areRanksSigned(SIGNED)).isTrue();
  }

  @Test
  void refusesAHigherCertificateWithoutFiveDistinctSigners() {
    assertThat(areRanksSigned(SIGNED, createCertificate(100, 1))).isFalse();
    assertThat(areRanksSigned(SIGNED, createCertificate(100, 1, 0, 1, 2, 3, 3))).isFalse();
  }

  @Test
  void refusesAHigherLockWithoutItsCertificate() {
    LogRecord.Builder lock = LogRecord.newBuilder();
    lock.getVotingBuilder().getLockBuilder().setEpoch(100).setSequence(1);
    assertThat(areRanksSigned(SIGNED, lock.build())).isFalse();
  }

  @Test
  void refusesAnUnsignedCommitProof() {
    LogRecord.Builder proof = LogRecord.newBuilder();
    proof
        .getCommitProofBuilder()
        .addReceipts(Receipt.newBuilder().setEpoch(1).setSequence(8).build().toByteString());
    assertThat(areRanksSigned(SIGNED, proof.build())).isFalse();
  }

  private static boolean areRanksSigned(LogRecord... records) {
    Map<Principal, ClusterConfig.Member> members = new HashMap<>();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      members.put(
          Principal.ofReplica(0, index),
          new ClusterConfig.Member(ByteString.EMPTY, "", 0, 0, Set.of(), List.of()));
    }
    var config = new ClusterConfig(StorageFixture.CLUSTER_ID, "", 1, members, Map.of(), Map.of());
    var verifier = new CertificateVerifier(config, new DigestKeyring(Principal.ofReplica(0, 0)));
    List<ByteString> log = List.of(records).stream().map(LogRecord::toByteString).toList();
    LogSummary summary = LogSummary.EMPTY;
    for (ByteString record : log) {
      summary = summary.addRecord(record);
    }
    return new LogSignatures(verifier, 0).areRanksSigned(log, summary);
  }

  private static LogRecord createCertificate(long epoch, long sequence, int... signerIndexes) {
    LogRecord.Builder record = StorageFixture.createCertificateRecord(epoch, sequence).toBuilder();
    PrepareCertificate.Builder certificate = record.getPrepareCertificateBuilder();
    ByteString vote = ConsensusEncoding.encodePrepareVote(0, certificate.getBlock());
    for (int index : signerIndexes) {
      certificate
          .addSignaturesBuilder()
          .setReplicaIndex(index)
          .setSignature(
              new DigestKeyring(Principal.ofReplica(0, index)).sign(Keyring.Domain.PREPARE, vote));
    }
    return record.build();
  }
}
