package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.admin.GroupStatuses;
import dev.fenceline.admin.membership.ChangePublisher;
import dev.fenceline.admin.receipt.LinkedCertificates;
import dev.fenceline.admin.receipt.OlderPins;
import dev.fenceline.admin.receipt.ReceiptFile;
import dev.fenceline.admin.upgrade.MemberVersions;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.internal.NettyClients;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.ledger.GroupAssignments;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.evidence.EvidenceFiles;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import dev.fenceline.server.storage.backup.BackupManifest;
import dev.fenceline.server.storage.backup.BackupState;
import dev.fenceline.server.storage.backup.Backups;
import dev.fenceline.server.storage.rocks.ReadOnlyState;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Connects to the groups and to the external service with the operator's keys. */
public final class NetworkRecoveryAccess implements RecoveryAccess, AutoCloseable {
  private static final Pattern CONSUMER_KEY_FILE =
      Pattern.compile("consumer-([0-9]{1,5})\\.signing\\.pem");

  private final ClusterDirectory directory;
  private final int restoredGroup;
  private final Duration timeout;
  private final OlderPins olderPins;
  private final CertificateVerifier verifier;
  private final FencelineClient client;
  private final LedgerClient ledger;
  private final NettyNode clientNode;
  private final NetworkPageReader pages;
  private final Map<Integer, List<ReadOnlyState>> backupStatesByGroup = new HashMap<>();

  /**
   * {@code restoredGroup} exchanges the membership changes. {@code timeout} applies to each
   * request.
   */
  public NetworkRecoveryAccess(ClusterDirectory directory, int restoredGroup, Duration timeout) {
    this.restoredGroup = restoredGroup;
    this.directory = directory;
    this.timeout = timeout;
    clientNode = new NettyNode(directory, Principal.OPERATOR);
    olderPins = new OlderPins(directory);
    verifier = clientNode.getEnvironment().createVerifier().withOlderPinCheck(olderPins);
    client =
        NettyClients.startClient(
            clientNode, directory.getRoot(), ClientOptions.DEFAULTS.withTimeout(timeout));
    ledger = new LedgerClient(directory, Principal.OPERATOR, timeout);
    pages = new NetworkPageReader(directory, timeout);
  }

  /** Opens the backup in {@code path} until {@link #close}. */
  public void addBackup(Path path) throws IOException {
    int group = BackupManifest.readManifest(path, directory.getConfig().clusterId()).group();
    backupStatesByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(Backups.openState(path));
  }

  @Override
  public List<BackupState> listBackups(int group) {
    return backupStatesByGroup.getOrDefault(group, List.of()).stream()
        .map(BackupState::new)
        .toList();
  }

  @Override
  public CertificateVerifier getVerifier() {
    return verifier;
  }

  @Override
  public CertificateVerifier getRecordVerifier(Receipt head) throws IOException {
    return readPage(head.getGroup(), Restores.getLastRestore(head).getKeptSequence())
        .blocks()
        .stream()
        .findFirst()
        .map(first -> verifier.withOlderPinCheck(olderPins.createRecordCheck(first.receipt())))
        .orElse(verifier);
  }

  @Override
  public boolean linksToPin(int group, ByteString receiptHash) throws IOException {
    return new ReceiptFile(directory.withConfig(verifier.getConfig()), group)
        .linksHashToPin(receiptHash);
  }

  @Override
  public CertificateVerifier.CertifiedResult verifySavedCertificate(Certificate certificate)
      throws IOException, InvalidCertificateException {
    return LinkedCertificates.verifyCertificate(directory, verifier, certificate);
  }

  @Override
  public CompletableFuture<Certificate> submitStep(int group, RestoreRequest step) {
    return client
        .getOperations()
        .submitRestoreStep(group, step)
        .thenApply(
            reply -> {
              olderPins.addHead(Restores.parseSignedReceipt(reply.getProof()));
              return reply;
            });
  }

  @Override
  public CompletableFuture<Certificate> submitZoneMoveStep(int group, ZoneMoveRequest step) {
    return client.getOperations().submitZoneMoveStep(group, step);
  }

  @Override
  public void awaitMembership(int group) throws IOException {
    GroupStatuses.awaitMembership(client, group, timeout);
  }

  @Override
  public void fetchMembership() {
    // A replica sends its changes before its status.
    GroupStatuses.readStatuses(client, restoredGroup, _ -> true).join();
  }

  @Override
  public void finalizeUpgrade() throws IOException {
    for (ProtocolVersion version :
        verifier.getConfig().getProtocolVersion().listUpgradesTo(ProtocolVersion.LATEST)) {
      MemberVersions.readVersions(directory).checkRunningMembers(ProtocolVersion.LATEST);
      ChangePublisher.adoptChanges(
          clientNode,
          ChangePublisher.publishChange(
              directory,
              restoredGroup,
              MembershipChanges.createVersionChange(version),
              log -> !log.getProtocolVersion().isAtLeast(version),
              timeout));
    }
  }

  @Override
  public int publishChange(MembershipChange.Builder change, int recoveryGeneration)
      throws IOException {
    boolean[] isDue = {false};
    ClusterConfig changed =
        ChangePublisher.publishChange(
            directory,
            restoredGroup,
            change,
            log -> {
              isDue[0] = log.getRecoveryGeneration() == recoveryGeneration;
              return isDue[0];
            },
            timeout);
    if (!isDue[0]) {
      throw new IOException(
          "another command has started a recovery or signed a plan meanwhile; run this command"
              + " again");
    }
    ChangePublisher.adoptChanges(clientNode, changed);
    return changed.getGeneration();
  }

  @Override
  public boolean hasForkEvidence(int group) {
    return EvidenceFiles.loadSavedForks(
            directory.getRoot().resolve(EvidenceFiles.DIRECTORY_NAME), verifier)
        .stream()
        .anyMatch(fork -> fork.identifiesGroup() && fork.group() == group);
  }

  @Override
  public long createNonce() {
    return ThreadLocalRandom.current().nextLong();
  }

  @Override
  public Page readPage(int group, long afterSequence) throws IOException {
    return pages.readPage(group, afterSequence);
  }

  @Override
  public List<Principal> listConsumersWithKeys() throws IOException {
    return DurableFiles.listFiles(directory.getKeyDirectory()).stream()
        .map(file -> CONSUMER_KEY_FILE.matcher(String.valueOf(file.getFileName())))
        .filter(Matcher::matches)
        .map(name -> Principal.ofConsumer(Integer.parseInt(name.group(1))))
        .toList();
  }

  @Override
  public List<Principal> listShards(int group) {
    return GroupAssignments.listShards(verifier.getConfig(), group);
  }

  @Override
  public LedgerStatus readLedgerStatus(Principal shard, int group) throws IOException {
    return awaitResult(ledger.readStatus(shard, group));
  }

  @Override
  public LedgerRecordPage readRecordPage(Principal shard, int group, LedgerRecordQuery query)
      throws IOException {
    return awaitResult(ledger.readRecordPage(shard, group, query));
  }

  @Override
  public void close() {
    backupStatesByGroup.values().forEach(states -> states.forEach(ReadOnlyState::close));
    pages.close();
    ledger.close();
    client.close();
  }
}
