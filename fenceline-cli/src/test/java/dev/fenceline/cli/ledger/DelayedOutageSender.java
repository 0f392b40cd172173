package dev.fenceline.cli.ledger;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.LedgerClockQuery;
import dev.fenceline.protocol.wire.LedgerReply;
import dev.fenceline.protocol.wire.LedgerRequest;
import dev.fenceline.protocol.wire.LedgerRole;
import dev.fenceline.protocol.wire.Outage;
import dev.fenceline.transport.NettyNode;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Begins an outage change in group 0 as a client does, and delivers it later, as a network can. */
final class DelayedOutageSender implements Endpoint, AutoCloseable {
  private final NettyNode node;
  private final CompletableFuture<Connection> connection = new CompletableFuture<>();
  private final BlockingQueue<LedgerReply> replies = new LinkedBlockingQueue<>();
  private final LedgerRole observedRole;

  DelayedOutageSender(ClusterDirectory directory, Principal shard) throws InterruptedException {
    node = new NettyNode(directory, Principal.OPERATOR);
    node.start(_ -> this);
    node.execute(() -> node.getConnection(shard));
    var query = LedgerClockQuery.newBuilder().setIncludesRole(true);
    observedRole = sendRequest(LedgerRequest.newBuilder().setClock(query)).getRole();
  }

  LedgerReply sendSetUp(String resource) throws InterruptedException {
    return sendRequest(
        LedgerRequest.newBuilder()
            .setSetOutage(Outage.newBuilder().setResource(resource))
            .setObservedRole(observedRole));
  }

  private LedgerReply sendRequest(LedgerRequest.Builder request) throws InterruptedException {
    var _ =
        connection.thenAcceptAsync(
            shard -> shard.send(Frame.newBuilder().setLedger(request).build()), node::execute);
    return Objects.requireNonNull(replies.poll(1, TimeUnit.MINUTES), "the shard has not answered");
  }

  @Override
  public void onConnected(Connection connected) {
    connection.complete(connected);
  }

  @Override
  public void onFrame(Connection source, Frame frame) {
    replies.add(frame.getLedgerReply());
  }

  @Override
  public void onDisconnected(Connection source) {}

  @Override
  public void close() {
    node.close();
  }
}
