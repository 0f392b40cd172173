package dev.fenceline.admin.audit;

import dev.fenceline.client.stream.FragmentAssembler;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.StatusRequest;
import dev.fenceline.protocol.wire.StreamPage;
import dev.fenceline.protocol.wire.StreamRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Asks single replicas for their status and their receipts. It verifies nothing. */
public final class ReplicaProbe implements Endpoint {
  private record Exchange(
      Frame request, Frame.KindCase replyKind, CompletableFuture<Optional<Frame>> reply) {}

  private final Environment environment;
  private final Duration timeout;

  /** At most one for each replica. */
  private final Map<Principal, Exchange> exchanges = new HashMap<>();

  public ReplicaProbe(Environment environment, Duration timeout) {
    this.environment = environment;
    this.timeout = timeout;
  }

  /** Completes with nothing if the replica is unreachable or silent. Any thread may call it. */
  public CompletableFuture<Optional<ReplicaStatus>> readStatus(Principal replica) {
    return readStatus(replica, StatusRequest.getDefaultInstance());
  }

  public CompletableFuture<Optional<ReplicaStatus>> readStatus(
      Principal replica, StatusRequest statusRequest) {
    Frame request = Frame.newBuilder().setStatus(statusRequest).build();
    return exchangeFrames(replica, request, Frame.KindCase.STATUS_REPLY)
        .thenApply(reply -> reply.map(Frame::getStatusReply));
  }

  /** Completes with the version that the replica has announced, or nothing if it is silent. */
  public CompletableFuture<Optional<ProtocolVersion>> readSupportedVersion(Principal replica) {
    return readStatus(replica)
        .thenApplyAsync(
            reply ->
                reply
                    .map(_ -> environment.network().getConnection(replica))
                    .filter(Connection::isConnected)
                    .map(Connection::getSupportedVersion),
            environment.scheduler()::execute);
  }

  /**
   * Completes with whether the replica claims to have pruned its first block, or nothing if it
   * cannot tell.
   */
  public CompletableFuture<Optional<Boolean>> readIsPruned(Principal replica) {
    return readStatus(replica)
        .thenCompose(
            status -> {
              if (status.isEmpty() || status.get().getState() != ReplicaState.ACTIVE) {
                return CompletableFuture.completedFuture(Optional.empty());
              }
              // A request for a block that does not exist yet is a long poll.
              return status.get().getCommittedSequence() == 0
                  ? CompletableFuture.completedFuture(Optional.of(false))
                  : readPage(replica, 1)
                      .thenApply(
                          reply ->
                              reply
                                  .filter(
                                      page -> !page.hasRefusal() || page.getPrunedSequence() != 0)
                                  .map(StreamPage::hasRefusal));
            });
  }

  /** Completes with nothing if the replica is silent, or sends an invalid fragment. */
  CompletableFuture<Optional<StreamPage>> readPage(Principal replica, long fromSequence) {
    return readPage(replica, fromSequence, new FragmentAssembler());
  }

  private CompletableFuture<Optional<StreamPage>> readPage(
      Principal replica, long fromSequence, FragmentAssembler assembler) {
    Frame request =
        Frame.newBuilder()
            .setStream(
                StreamRequest.newBuilder()
                    .setFromSequence(fromSequence)
                    .setFragmentOffset(assembler.getOffset()))
            .build();
    return exchangeFrames(replica, request, Frame.KindCase.STREAM_PAGE)
        .thenCompose(
            reply -> {
              if (reply.isEmpty()) {
                return CompletableFuture.completedFuture(Optional.empty());
              }
              StreamPage page;
              try {
                page = assembler.addPage(reply.get().getStreamPage());
              } catch (IllegalArgumentException _) {
                return CompletableFuture.completedFuture(Optional.empty());
              }
              return page == null
                  ? readPage(replica, fromSequence, assembler)
                  : CompletableFuture.completedFuture(Optional.of(page));
            });
  }

  void sendEvidence(Principal replica, Evidence evidence) {
    Frame frame = Frame.newBuilder().setEvidence(evidence).build();
    environment.scheduler().execute(() -> environment.network().getConnection(replica).send(frame));
  }

  @Override
  public void onConnected(Connection connection) {
    Exchange exchange = exchanges.get(connection.getPeer());
    if (exchange != null) {
      connection.send(exchange.request());
    }
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    Exchange exchange = exchanges.get(connection.getPeer());
    if (exchange != null && exchange.replyKind() == frame.getKindCase()) {
      exchange.reply().complete(Optional.of(frame));
    }
  }

  @Override
  public void onDisconnected(Connection connection) {
    Exchange exchange = exchanges.remove(connection.getPeer());
    if (exchange != null) {
      exchange.reply().complete(Optional.empty());
    }
  }

  private CompletableFuture<Optional<Frame>> exchangeFrames(
      Principal replica, Frame request, Frame.KindCase replyKind) {
    Exchange exchange = new Exchange(request, replyKind, new CompletableFuture<>());
    environment
        .scheduler()
        .execute(
            () -> {
              exchanges.put(replica, exchange);
              environment.network().getConnection(replica).send(request);
            });
    return exchange
        .reply()
        .completeOnTimeout(Optional.empty(), timeout.toMillis(), TimeUnit.MILLISECONDS);
  }
}
