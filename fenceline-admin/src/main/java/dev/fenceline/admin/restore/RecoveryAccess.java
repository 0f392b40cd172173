package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import dev.fenceline.server.storage.backup.BackupState;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The operator's requests to the groups and to the external service. */
public interface RecoveryAccess extends GroupScanner.PageReader {
  /** Consecutive proven blocks through {@code lastSequence}; none if they are pruned. */
  record Page(List<StreamBlock> blocks, long lastSequence) {}

  /** Returns a verifier with the operator's keyring. */
  CertificateVerifier getVerifier();

  /** Returns whether the operator's saved receipts lead from {@code receiptHash} to a pin. */
  default boolean linksToPin(int group, ByteString receiptHash) throws IOException {
    return false;
  }

  /**
   * Returns the verifier for the external service's record of the suspended group of {@code head}.
   */
  default CertificateVerifier getRecordVerifier(Receipt head) throws IOException {
    return getVerifier();
  }

  /** Verifies a planner's certificate, which may be from an expired key set. */
  CertificateVerifier.CertifiedResult verifySavedCertificate(Certificate certificate)
      throws IOException, InvalidCertificateException;

  CompletableFuture<Certificate> submitStep(int group, RestoreRequest step);

  CompletableFuture<Certificate> submitZoneMoveStep(int group, ZoneMoveRequest step);

  /**
   * Waits until 5 replicas have applied every known change, so that no revoked key or grant
   * returns.
   */
  void awaitMembership(int group) throws IOException;

  /** Learns the membership changes that the cluster has. */
  void fetchMembership() throws IOException;

  /** Switches the cluster to the protocol version of recovery plans, unless it has that. */
  void finalizeUpgrade() throws IOException;

  /**
   * Appends {@code change} to the membership log, and returns its generation. Throws, and appends
   * nothing, unless {@code MembershipLog.getRecoveryGeneration()} is {@code recoveryGeneration}.
   */
  int publishChange(MembershipChange.Builder change, int recoveryGeneration) throws IOException;

  boolean hasForkEvidence(int group);

  long createNonce();

  /** Waits for {@code future}, and converts its failure. */
  default <T> T awaitResult(CompletableFuture<T> future) throws IOException {
    try {
      return future.join();
    } catch (CompletionException exception) {
      Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
      throw new IOException(cause.getMessage(), cause);
    }
  }

  /** Lists the consumers with a signing key in the operator's directory, members or not. */
  List<Principal> listConsumersWithKeys() throws IOException;

  /** Lists the backups of {@code group} that the operator has supplied. */
  default List<BackupState> listBackups(int group) {
    return List.of();
  }

  List<Principal> listShards(int group);

  LedgerStatus readLedgerStatus(Principal shard, int group) throws IOException;

  LedgerRecordPage readRecordPage(Principal shard, int group, LedgerRecordQuery query)
      throws IOException;
}
