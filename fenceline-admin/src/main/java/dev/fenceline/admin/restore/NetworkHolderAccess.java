package dev.fenceline.admin.restore;

import dev.fenceline.admin.GroupStatuses;
import dev.fenceline.admin.membership.RestorePublisher;
import dev.fenceline.admin.receipt.LinkedCertificates;
import dev.fenceline.admin.receipt.OlderPins;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.internal.NettyClients;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.client.stream.GroupStream;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.client.stream.StreamConsumer;
import dev.fenceline.client.stream.StreamListener;
import dev.fenceline.client.stream.StreamPosition;
import dev.fenceline.ledger.GroupAssignments;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.RestoreResumption;
import dev.fenceline.protocol.wire.RestoreStart;
import dev.fenceline.server.storage.DurableFiles;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Connects to the groups and to the external service with the operator's keys. */
public final class NetworkHolderAccess implements HolderAccess, AutoCloseable {
  private static final Pattern CONSUMER_KEY_FILE =
      Pattern.compile("consumer-([0-9]{1,5})\\.signing\\.pem");

  private final ClusterDirectory directory;
  private final Duration timeout;
  private final OlderPins olderPins;
  private final CertificateVerifier verifier;
  private final FencelineClient client;
  private final LedgerClient ledger;
  private final NettyNode clientNode;
  private final NettyNode node;
  private final StreamConsumer consumer;

  /** {@code timeout} applies to each request. */
  public NetworkHolderAccess(ClusterDirectory directory, Duration timeout) {
    this.directory = directory;
    this.timeout = timeout;
    clientNode = new NettyNode(directory, Principal.OPERATOR);
    olderPins = new OlderPins(directory);
    verifier = clientNode.getEnvironment().createVerifier().withOlderPinCheck(olderPins);
    client =
        NettyClients.startClient(
            clientNode, directory.getRoot(), ClientOptions.DEFAULTS.withTimeout(timeout));
    ledger = new LedgerClient(directory, Principal.OPERATOR, timeout);
    node = new NettyNode(directory, Principal.OPERATOR);
    consumer = node.start(environment -> new StreamConsumer(environment, _ -> {}));
  }

  @Override
  public CertificateVerifier getVerifier() {
    return verifier;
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
  public void awaitMembership(int group) throws IOException {
    if (!GroupStatuses.waitUntilApplied(
        () -> GroupStatuses.readStatuses(client, group, _ -> true).join(),
        () -> client.getConfig().getGeneration(),
        timeout,
        System::nanoTime)) {
      throw new IOException(
          "group=%d has not applied generation=%d of the membership yet; run this command again"
              .formatted(group, client.getConfig().getGeneration()));
    }
  }

  @Override
  public List<Restore> listAcceptedRestores(int group) {
    return verifier.getConfig().log().listRestores(group);
  }

  @Override
  public void publishRestoreStart(int group, long restartEpoch) throws IOException {
    if (verifier.getConfig().log().getRestartEpoch(group) < restartEpoch) {
      adoptChanges(RestorePublisher.publishRestoreStart(directory, group, restartEpoch, timeout));
    }
  }

  @Override
  public void publishRestore(int group, Restore restore) throws IOException {
    adoptChanges(RestorePublisher.publishRestore(directory, group, restore, timeout));
  }

  @Override
  public void publishImportStart(RestoreStart start) throws IOException {
    adoptChanges(RestorePublisher.publishImportStart(directory, start, timeout));
  }

  @Override
  public void publishResumption(RestoreResumption resumption) throws IOException {
    adoptChanges(RestorePublisher.publishResumption(directory, resumption, timeout));
  }

  @Override
  public List<MembershipChange> listMembershipChanges() {
    return verifier.getConfig().log().listChangesAfter(0).stream()
        .map(MembershipLog::parseChange)
        .toList();
  }

  /** The client's connections deliver the changes before any later step. */
  private void adoptChanges(ClusterConfig changed) {
    Membership membership = clientNode.getEnvironment().membership();
    clientNode.call(
        Executors.callable(() -> membership.restoreChanges(changed.log().listChangesAfter(0))));
  }

  @Override
  public Page readPage(int group, long afterSequence) throws IOException {
    CompletableFuture<Page> page = new CompletableFuture<>();
    StreamListener listener =
        new StreamListener() {
          @Override
          public void onBlocks(List<StreamBlock> blocks, StreamPosition position) {
            page.complete(new Page(blocks, position.sequence()));
          }

          @Override
          public void onFailure(DeliveryException failure) {
            long prunedSequence = failure.getResumePosition().map(Position::getSequence).orElse(0L);
            if (prunedSequence > afterSequence) {
              page.complete(new Page(List.of(), prunedSequence));
            } else {
              page.completeExceptionally(failure);
            }
          }
        };
    GroupStream stream =
        node.call(
            () -> consumer.subscribe(group, StreamPosition.afterSequence(afterSequence), listener));
    try {
      return RestoreSession.awaitResult(
              page.thenApply(Optional::of)
                  .completeOnTimeout(Optional.empty(), timeout.toMillis(), TimeUnit.MILLISECONDS))
          .orElseThrow(
              () ->
                  new IOException(
                      "it served no block after sequence=%d within %d ms"
                          .formatted(afterSequence, timeout.toMillis())));
    } finally {
      node.execute(stream::close);
    }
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
  public Optional<LedgerStatus> readLedgerStatus(int group) throws IOException {
    if (ledger.isConsumed(group)) {
      return Optional.of(RestoreSession.awaitResult(ledger.readStatus(group)));
    }
    if (GroupAssignments.mayHaveHadShard(verifier.getConfig())) {
      throw new IOException(
          "group=%d has no shard, but an earlier one may have delivered lost blocks. Give the group to a shard that has the earlier one's group-%1$d directory, or add --ignore-unreachable if it never had a shard"
              .formatted(group));
    }
    return Optional.empty();
  }

  @Override
  public LedgerRecordPage readRecordPage(int group, LedgerRecordQuery query) throws IOException {
    return RestoreSession.awaitResult(ledger.readRecordPage(group, query));
  }

  @Override
  public void close() {
    node.close();
    ledger.close();
    client.close();
  }
}
