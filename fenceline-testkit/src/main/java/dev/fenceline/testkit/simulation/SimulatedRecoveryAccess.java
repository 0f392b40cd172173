package dev.fenceline.testkit.simulation;

import dev.fenceline.admin.GroupStatuses;
import dev.fenceline.admin.restore.RecoveryAccess;
import dev.fenceline.ledger.GroupAssignments;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * The operator's process. Each wait runs the simulation, and the process can die at any of them.
 */
final class SimulatedRecoveryAccess implements RecoveryAccess {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  /** Like SIGKILL, it passes every handler of the command. */
  static final class KilledError extends Error {
    private static final long serialVersionUID = 1;
  }

  private final SimulatedCluster cluster;
  private final MembershipOperator membership;
  private final List<SimulatedRecord> records;
  private final Runnable onPlanSigned;
  private final SplittableRandom random;
  private final CertificateVerifier verifier;
  private final OperatorStreams streams;
  private int remainingStepCount;

  /**
   * Restarts the operator's process.
   *
   * @param records by group; empty if the only shard is lost, and counts as removed
   * @param stepLimit the number of waits and membership changes after which the process is killed
   */
  SimulatedRecoveryAccess(
      SimulatedCluster cluster,
      MembershipOperator membership,
      List<SimulatedRecord> records,
      int stepLimit,
      Runnable onPlanSigned) {
    this.cluster = cluster;
    this.membership = membership;
    this.records = records;
    this.onPlanSigned = onPlanSigned;
    remainingStepCount = stepLimit;
    random = cluster.splitRandom();
    verifier =
        new CertificateVerifier(cluster.getMembership(), cluster.createKeyring(Principal.OPERATOR));
    streams = new OperatorStreams(cluster);
    cluster.getOperator().changeOptions(options -> options.withTimeout(TIMEOUT));
    fetchMembership();
  }

  private void countStep() {
    if (--remainingStepCount < 0) {
      // Requests that are in transit may still be ordered.
      cluster.runFor(Duration.ofNanos(random.nextLong(5_000_000)));
      cluster.getOperator().kill();
      throw new KilledError();
    }
  }

  @Override
  public CertificateVerifier getVerifier() {
    return verifier;
  }

  /** The operator has saved the receipts of every expired key set. */
  @Override
  public CertificateVerifier.CertifiedResult verifySavedCertificate(Certificate certificate)
      throws InvalidCertificateException {
    return verifier.withoutPins().verifyAnyFormat(certificate);
  }

  @Override
  public CompletableFuture<Certificate> submitStep(int group, RestoreRequest step) {
    cluster.getTrace().recordEvent(() -> "STEP " + step.getStepCase() + " in group=" + group);
    return cluster.getOperator().getClient().getOperations().submitRestoreStep(group, step);
  }

  @Override
  public CompletableFuture<Certificate> submitZoneMoveStep(int group, ZoneMoveRequest step) {
    cluster.getTrace().recordEvent(() -> "ZONE STEP " + step.getStepCase() + " in group=" + group);
    return cluster.getOperator().getClient().getOperations().submitZoneMoveStep(group, step);
  }

  @Override
  public <T> T awaitResult(CompletableFuture<T> future) throws IOException {
    if (!future.isDone()) {
      countStep();
      cluster.runUntil(Simulation.PROGRESS_TIMEOUT, "the operator's request ends", future::isDone);
    }
    return RecoveryAccess.super.awaitResult(future);
  }

  @Override
  public void awaitMembership(int group) {
    cluster.runUntil(
        Simulation.PROGRESS_TIMEOUT,
        "group=" + group + " applies every membership change",
        () ->
            GroupStatuses.countApplied(
                    membership.readStatuses(group), verifier.getConfig().getGeneration())
                >= Quorums.QUORUM);
  }

  @Override
  public void fetchMembership() {
    cluster
        .getOperator()
        .getProcess()
        .receiveChanges(verifier.getConfig().log().listChangesAfter(0));
    cluster.runFor(Duration.ZERO);
  }

  @Override
  public void finalizeUpgrade() {
    for (ProtocolVersion version :
        verifier.getConfig().getProtocolVersion().listUpgradesTo(ProtocolVersion.LATEST)) {
      membership.submitChange(MembershipChanges.createVersionChange(version));
      fetchMembership();
      countStep();
    }
  }

  @Override
  public int publishChange(MembershipChange.Builder change, int recoveryGeneration)
      throws IOException {
    if (verifier.getConfig().log().getRecoveryGeneration() != recoveryGeneration) {
      throw new IOException("recovery_generation=" + recoveryGeneration + " is outdated");
    }
    membership.submitChange(change);
    if (change.hasRecovery()) {
      onPlanSigned.run();
    }
    fetchMembership();
    countStep();
    return verifier.getConfig().getGeneration();
  }

  @Override
  public boolean hasForkEvidence(int group) {
    return !cluster.getAlarms().isEmpty();
  }

  @Override
  public long createNonce() {
    return random.nextLong();
  }

  @Override
  public Page readPage(int group, long afterSequence) throws IOException {
    return awaitResult(streams.readPage(group, afterSequence));
  }

  @Override
  public List<Principal> listConsumersWithKeys() {
    return List.of(cluster.getConsumer().getPrincipal());
  }

  @Override
  public List<Principal> listShards(int group) {
    return records.isEmpty() ? List.of() : GroupAssignments.listShards(verifier.getConfig(), group);
  }

  @Override
  public LedgerStatus readLedgerStatus(Principal shard, int group) throws IOException {
    return records.get(group).getStatus();
  }

  @Override
  public LedgerRecordPage readRecordPage(Principal shard, int group, LedgerRecordQuery query)
      throws IOException {
    return records.get(group).readPage(query);
  }
}
