package dev.fenceline.testkit.check;

import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Reaches a running cluster through the client library. */
final class LiveCluster implements ClusterAccess, AutoCloseable {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  /** A replica lists only reservations of some age, so a younger list proves nothing. */
  private static final long MIN_OBSERVATION_MS = 3_000;

  private final ClusterDirectory directory;
  private final Principal principal;
  private final Duration timeout;
  private final FencelineClient client;
  private final LedgerClient ledger;
  private final BlockingQueue<BlockReader> idleReaders = new LinkedBlockingQueue<>();
  private final Set<Evidence> evidence = ConcurrentHashMap.newKeySet();

  LiveCluster(ClusterDirectory directory, Principal principal, Duration timeout) {
    this.directory = directory;
    this.principal = principal;
    this.timeout = timeout;
    client =
        FencelineClient.open(
            directory.getRoot(),
            principal,
            ClientOptions.DEFAULTS.withTimeout(timeout).withEvidenceListener(evidence::add));
    ledger = new LedgerClient(directory, principal, timeout);
  }

  @Override
  public void awaitSettled(Collection<Integer> groups) throws InterruptedException {
    long startNanos = System.nanoTime();
    List<Integer> unsettled = List.copyOf(groups);
    while (!unsettled.isEmpty() && System.nanoTime() - startNanos < timeout.toNanos()) {
      long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      Map<Integer, CompletableFuture<Boolean>> polls = new TreeMap<>();
      unsettled.forEach(group -> polls.put(group, pollSettled(group, elapsedMs)));
      unsettled =
          unsettled.stream()
              .filter(group -> !Objects.requireNonNull(polls.get(group)).join())
              .toList();
      Thread.sleep(unsettled.isEmpty() ? 0 : 200);
    }
  }

  @Override
  public void readBlocks(int group, long afterSequence, Consumer<StreamBlock> consumer)
      throws IOException, InterruptedException {
    BlockReader reader =
        Objects.requireNonNullElseGet(
            idleReaders.poll(),
            () ->
                new BlockReader(
                    directory, principal, timeout, fork -> evidence.add(fork.evidence())));
    try {
      reader.readBlocks(group, afterSequence, consumer);
    } finally {
      idleReaders.add(reader);
    }
  }

  @Override
  public Answer runQuery(int group, Query query) throws IOException, InterruptedException {
    return Tasks.awaitResult(client.getOperations().runQuery(group, query)).answer();
  }

  @Override
  public List<Fork> listForks() {
    ClusterConfig config = directory.getConfig();
    var detector =
        new ForkDetector(
            new CertificateVerifier(client.getConfig(), Ed25519Keyring.createVerifier(config)),
            _ -> {});
    evidence.forEach(detector::observeEvidence);
    return detector.listForks();
  }

  @Override
  public boolean isConsumed(int group) {
    return ledger.isConsumed(group);
  }

  @Override
  public LedgerStatus readLedgerStatus(int group) throws IOException, InterruptedException {
    return Tasks.awaitResult(ledger.readRecordStatus(group));
  }

  @Override
  public LedgerRecordPage readLedgerRecord(int group, long fromSequence)
      throws IOException, InterruptedException {
    return Tasks.awaitResult(
        ledger.readRecordPage(
            group, LedgerRecordQuery.newBuilder().setFromSequence(fromSequence).build()));
  }

  @Override
  public ResourceAnswer readLedgerResource(ResourceQuery query)
      throws IOException, InterruptedException {
    return Tasks.awaitResult(ledger.readResource(query));
  }

  @Override
  public void close() {
    idleReaders.forEach(BlockReader::close);
    ledger.close();
    client.close();
  }

  /** Completes with true once 3 replicas hold no reservation from before the wait began. */
  private CompletableFuture<Boolean> pollSettled(int group, long elapsedMs) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    AtomicInteger settledCount = new AtomicInteger();
    AtomicInteger answerCount = new AtomicInteger();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      var _ =
          client
              .getOperations()
              .readStatus(group, index, true, STATUS_TIMEOUT)
              .whenComplete(
                  (status, failure) -> {
                    if (failure == null
                        && isSettled(status, elapsedMs)
                        && settledCount.incrementAndGet() == Quorums.WEAK_QUORUM) {
                      result.complete(true);
                    }
                    if (answerCount.incrementAndGet() == Quorums.GROUP_SIZE) {
                      result.complete(false);
                    }
                  });
    }
    return result;
  }

  private static boolean isSettled(ReplicaStatus status, long elapsedMs) {
    return status.getState() == ReplicaState.ACTIVE
        && (status.getReservationCount() == 0
            || (elapsedMs >= MIN_OBSERVATION_MS
                && status.getWaitingReservationsList().stream()
                    .allMatch(reservation -> reservation.getAgeMs() < elapsedMs)));
  }
}
