package dev.fenceline.admin.zone;

import dev.fenceline.admin.GroupStatuses;
import dev.fenceline.admin.membership.ChangePublisher;
import dev.fenceline.admin.membership.OperatorSession;
import dev.fenceline.admin.restore.NetworkPageReader;
import dev.fenceline.admin.restore.RecoveryAccess;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.internal.NettyClients;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.StatusRequest;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Connects to the groups with the operator's keys. It holds the membership lock only to sign. */
public final class NetworkZoneMoveAccess implements ZoneMoveAccess, AutoCloseable {
  private final ClusterDirectory directory;
  private final Duration timeout;
  private final NettyNode node;
  private final FencelineClient client;
  private final LedgerClient ledger;
  private @Nullable NetworkPageReader pages;

  /** Learns the cluster's membership changes. {@code timeout} applies to each request. */
  public NetworkZoneMoveAccess(ClusterDirectory directory, Duration timeout) throws IOException {
    this.timeout = timeout;
    try (var session = new OperatorSession(directory, Principal.OPERATOR, timeout, timeout)) {
      session.fetchChanges(/* isExclusive= */ false);
      this.directory = session.getDirectory();
    } catch (InterruptedException exception) {
      throw createInterruption();
    }
    node = new NettyNode(this.directory, Principal.OPERATOR);
    client =
        NettyClients.startClient(
            node, directory.getRoot(), ClientOptions.DEFAULTS.withTimeout(timeout));
    ledger = new LedgerClient(this.directory, Principal.OPERATOR, timeout);
  }

  /**
   * Returns the answers to {@code request} by group and index, from each group that can get zones.
   */
  public Map<Integer, Map<Integer, ReplicaStatus>> readStatuses(StatusRequest request)
      throws IOException {
    try (var session = new OperatorSession(directory, Principal.OPERATOR, timeout, timeout)) {
      Map<Integer, CompletableFuture<Map<Integer, ReplicaStatus>>> replies = new TreeMap<>();
      IntStream.range(0, getConfig().getActiveGroupCount())
          .filter(group -> !getConfig().log().isExcluded(group))
          .forEach(group -> replies.put(group, session.readStatuses(group, request)));
      Map<Integer, Map<Integer, ReplicaStatus>> statuses = new TreeMap<>();
      long deadlineNanos = System.nanoTime() + timeout.toNanos();
      for (var reply : replies.entrySet()) {
        Map<Integer, ReplicaStatus> answers = new TreeMap<>(reply.getValue().join());
        // On a busy host, the first handshakes can outlast a status request.
        while (answers.size() < Quorums.QUORUM && System.nanoTime() - deadlineNanos < 0) {
          sleep(GroupStatuses.POLL_INTERVAL);
          answers.putAll(session.readStatuses(reply.getKey(), request).join());
        }
        statuses.put(reply.getKey(), answers);
      }
      return statuses;
    }
  }

  @Override
  public ClusterConfig getConfig() {
    return client.getConfig();
  }

  @Override
  public List<Certificate> submitSteps(int group, List<ZoneMoveRequest> steps) throws IOException {
    return awaitResult(client.getOperations().submitZoneMoveSteps(group, steps));
  }

  @Override
  public Certificate submitRestoreStep(int group, RestoreRequest step) throws IOException {
    return awaitResult(client.getOperations().submitRestoreStep(group, step));
  }

  @Override
  public RecoveryAccess.Page readPage(int group, long afterSequence) throws IOException {
    if (pages == null) {
      pages = new NetworkPageReader(directory.withConfig(getConfig()), timeout);
    }
    return pages.readPage(group, afterSequence);
  }

  @Override
  public long createNonce() {
    return ThreadLocalRandom.current().nextLong();
  }

  @Override
  public void synchronizeOutages(ZoneMove move) throws IOException {
    awaitResult(ledger.synchronizeOutages(move));
  }

  @Override
  public void removeStaleOutages(int group) throws IOException {
    awaitResult(ledger.removeStaleOutages(group, getConfig()));
  }

  private static <T> T awaitResult(CompletableFuture<T> future) throws IOException {
    try {
      return future.join();
    } catch (CompletionException exception) {
      Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
      throw new IOException(cause.getMessage(), cause);
    }
  }

  @Override
  public void publishChange(MembershipChange.Builder change, Predicate<MembershipLog> isDue)
      throws IOException {
    ZoneMove open = getConfig().log().findOpenZoneMove();
    int source = open == null ? change.getZoneMoveStart().getSource() : open.source();
    ClusterConfig changed =
        ChangePublisher.publishChange(directory, source, change, isDue, timeout);
    ChangePublisher.adoptChanges(node, changed);
  }

  @Override
  public void awaitMembership(int group) throws IOException {
    GroupStatuses.awaitMembership(client, group, timeout);
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public void sleep(Duration duration) throws IOException {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException exception) {
      throw createInterruption();
    }
  }

  @Override
  public void close() {
    if (pages != null) {
      pages.close();
    }
    ledger.close();
    client.close();
  }

  private static InterruptedIOException createInterruption() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted; run this command again");
  }
}
