package dev.fenceline.cli.cluster;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.StatusRequest;
import dev.fenceline.transport.NettyNode;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Asks replicas for their status, as one principal. */
final class StatusProbe implements Endpoint, AutoCloseable {
  private static final Frame REQUEST =
      Frame.newBuilder().setStatus(StatusRequest.getDefaultInstance()).build();

  private final NettyNode node;
  private final Map<Principal, CompletableFuture<Optional<ReplicaStatus>>> pendingReplies =
      new HashMap<>();

  private final Map<Principal, String> failureCauses = new ConcurrentHashMap<>();

  StatusProbe(ClusterDirectory directory, Principal principal) {
    node = new NettyNode(directory, principal);
    node.start(environment -> this);
  }

  /**
   * Completes with no status if {@code replica} is unreachable. A silent one never completes it.
   */
  CompletableFuture<Optional<ReplicaStatus>> requestStatus(Principal replica) {
    return node.call(
        () -> {
          node.getConnection(replica).send(REQUEST);
          return pendingReplies.computeIfAbsent(replica, key -> new CompletableFuture<>()).copy();
        });
  }

  /** Returns why the last connection to {@code replica} failed, unless a later one succeeded. */
  Optional<String> findFailureCause(Principal replica) {
    return Optional.ofNullable(failureCauses.get(replica));
  }

  @Override
  public void onConnected(Connection connection) {
    failureCauses.remove(connection.getPeer());
    connection.send(REQUEST);
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    if (frame.hasStatusReply()) {
      completeRequest(connection, Optional.of(frame.getStatusReply()));
    }
  }

  @Override
  public void onDisconnected(Connection connection) {
    failureCauses.compute(connection.getPeer(), (_, _) -> connection.getFailureCause());
    // The next request dials at once, instead of waiting for the backoff.
    connection.close();
    completeRequest(connection, Optional.empty());
  }

  @Override
  public void close() {
    node.close();
  }

  private void completeRequest(Connection connection, Optional<ReplicaStatus> status) {
    CompletableFuture<Optional<ReplicaStatus>> reply = pendingReplies.remove(connection.getPeer());
    if (reply != null) {
      reply.complete(status);
    }
  }
}
