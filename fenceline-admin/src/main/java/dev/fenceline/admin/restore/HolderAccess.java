package dev.fenceline.admin.restore;

import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.RestoreResumption;
import dev.fenceline.protocol.wire.RestoreStart;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The operator's requests to the groups and to the external service. */
public interface HolderAccess {
  /** Consecutive proven blocks through {@code lastSequence}; none if they are pruned. */
  record Page(List<StreamBlock> blocks, long lastSequence) {}

  /** Returns a verifier with the operator's keyring. */
  CertificateVerifier getVerifier();

  /** Verifies a planner's certificate, which may be from an expired key set. */
  CertificateVerifier.CertifiedResult verifySavedCertificate(Certificate certificate)
      throws IOException, InvalidCertificateException;

  CompletableFuture<Certificate> submitStep(int group, RestoreRequest step);

  /**
   * Waits until 5 replicas have applied every known change, so that no revoked key or grant
   * returns.
   */
  void awaitMembership(int group) throws IOException;

  /** Lists the restores of {@code group} that the membership log has. */
  List<Restore> listAcceptedRestores(int group);

  /** Makes the membership log end every history of {@code group} before {@code restartEpoch}. */
  void publishRestoreStart(int group, long restartEpoch) throws IOException;

  /** Adds {@code restore} to the membership log, unless it is there. */
  void publishRestore(int group, Restore restore) throws IOException;

  /** Adds {@code start} to the membership log, unless it is there. */
  void publishImportStart(RestoreStart start) throws IOException;

  /** Appends {@code resumption} to the membership log. */
  void publishResumption(RestoreResumption resumption) throws IOException;

  List<MembershipChange> listMembershipChanges();

  Page readPage(int group, long afterSequence) throws IOException;

  /** Lists the consumers with a signing key in the operator's directory, members or not. */
  List<Principal> listConsumersWithKeys() throws IOException;

  /** Returns nothing if the cluster file and its log show no shard that consumed {@code group}. */
  Optional<LedgerStatus> readLedgerStatus(int group) throws IOException;

  LedgerRecordPage readRecordPage(int group, LedgerRecordQuery query) throws IOException;
}
