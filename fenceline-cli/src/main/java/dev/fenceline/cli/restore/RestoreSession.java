package dev.fenceline.cli.restore;

import dev.fenceline.cli.cluster.GroupStatuses;
import dev.fenceline.cli.verify.LinkedCertificates;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.internal.NettyClients;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.RestoreInspection;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** The operator's connections to the groups and to the external service. */
final class RestoreSession implements AutoCloseable {
  /** A fresh answer of a group, with the receipt and the proof of its block. */
  record Inspection(RestoreAnswer answer, Receipt receipt, CommitProof proof) {
    int getGroup() {
      return receipt.getGroup();
    }

    Restore getRestore() {
      return Restores.getLastRestore(receipt);
    }
  }

  final ClusterConfig config;
  final CertificateVerifier verifier;
  final LedgerHistory ledgerHistory;
  final GroupScanner scanner;
  private final ClusterDirectory directory;
  private final FencelineClient client;
  private final Duration timeout;

  /** {@code timeout} applies to each request. */
  RestoreSession(ClusterDirectory directory, Duration timeout) {
    config = directory.getConfig();
    this.directory = directory;
    this.timeout = timeout;
    var node = new NettyNode(directory, Principal.OPERATOR);
    verifier = node.getEnvironment().createVerifier();
    client =
        NettyClients.startClient(
            node, directory.getRoot(), ClientOptions.DEFAULTS.withTimeout(timeout));
    ledgerHistory =
        new LedgerHistory(new LedgerClient(directory, Principal.OPERATOR, timeout), verifier);
    scanner = new GroupScanner(directory, timeout);
  }

  /**
   * Waits until 5 replicas have applied every known change, so that no revoked key or grant
   * returns.
   */
  void awaitMembership(int group) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (GroupStatuses.countApplied(
            GroupStatuses.readStatuses(client, group, _ -> true).join(),
            client.getConfig().getGeneration())
        < Quorums.QUORUM) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "group=%d has not applied generation=%d of the membership yet; run this command again"
                .formatted(group, client.getConfig().getGeneration()));
      }
      LockSupport.parkNanos(GroupStatuses.POLL_INTERVAL.toNanos());
    }
  }

  /** Waits for {@code future}, and converts its failure. */
  static <T> T awaitResult(CompletableFuture<T> future) throws IOException {
    try {
      return future.join();
    } catch (CompletionException exception) {
      Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
      throw new IOException(cause.getMessage(), cause);
    }
  }

  /** Verifies a planner's certificate from the file {@code source}. */
  CertificateVerifier.CertifiedResult verifyCertificate(String source, Certificate certificate)
      throws IOException {
    try {
      return LinkedCertificates.verifyCertificate(directory, verifier, certificate);
    } catch (InvalidCertificateException exception) {
      throw new IOException(
          source + " has an invalid certificate: " + exception.getMessage(), exception);
    }
  }

  Inspection inspectGroup(int group) throws IOException {
    return inspectGroup(group, RestoreInspection.newBuilder().setAfterTimestamp(Long.MAX_VALUE));
  }

  Inspection inspectGroup(int group, RestoreInspection.Builder inspection) throws IOException {
    inspection.setNonce(ThreadLocalRandom.current().nextLong());
    Certificate certificate =
        awaitResult(submitStep(group, RestoreRequest.newBuilder().setInspect(inspection)));
    try {
      CertificateVerifier.CertifiedResult certified = verifier.verifyCertificate(certificate);
      return new Inspection(
          certified.result().getRestore(), certified.receipt(), certificate.getProof());
    } catch (InvalidCertificateException exception) {
      throw new IllegalStateException("the client returned an unverified certificate", exception);
    }
  }

  /**
   * Makes {@code group} refuse the certificates that the restores of {@code restored} discarded.
   */
  void voidLostBlocks(int group, Inspection restored) throws IOException {
    if (restored.receipt().getRestoresCount() > 0) {
      awaitResult(
          submitStep(group, RestoreRequest.newBuilder().setVoidLostBlocks(restored.proof())));
    }
  }

  CompletableFuture<Certificate> submitStep(int group, RestoreRequest.Builder step) {
    return client.getOperations().submitRestoreStep(group, step.build());
  }

  List<Integer> listOtherGroups(int group) {
    return IntStream.range(0, config.groupCount()).filter(other -> other != group).boxed().toList();
  }

  @Override
  public void close() {
    scanner.close();
    ledgerHistory.close();
    client.close();
  }
}
