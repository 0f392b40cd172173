package dev.fenceline.testkit.simulation;

import dev.fenceline.admin.restore.PageListener;
import dev.fenceline.admin.restore.RecoveryAccess;
import dev.fenceline.client.stream.GroupStream;
import dev.fenceline.client.stream.StreamConsumer;
import dev.fenceline.client.stream.StreamPosition;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the groups' streams in the operator's process. */
final class OperatorStreams {
  /** The client and the stream consumer share the operator's connections. */
  private record SharedEndpoint(Endpoint client, Endpoint streams) implements Endpoint {
    @Override
    public void onConnected(Connection connection) {
      client.onConnected(connection);
      streams.onConnected(connection);
    }

    @Override
    public void onFrame(Connection connection, Frame frame) {
      client.onFrame(connection, frame);
      streams.onFrame(connection, frame);
    }

    @Override
    public void onDisconnected(Connection connection) {
      client.onDisconnected(connection);
      streams.onDisconnected(connection);
    }
  }

  private final SimulatedCluster cluster;
  private @Nullable StreamConsumer streams;

  /** Takes effect at the next start of that process. */
  OperatorStreams(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster
        .getOperator()
        .setEndpointWrapper(
            (environment, client) -> {
              streams =
                  new StreamConsumer(
                      environment,
                      fork -> cluster.recordAlarm(Principal.OPERATOR, fork.evidence()));
              return new SharedEndpoint(client, streams);
            });
  }

  CompletableFuture<RecoveryAccess.Page> readPage(int group, long afterSequence) {
    PageListener listener = new PageListener(afterSequence);
    SimulatedProcess process = cluster.getOperator().getProcess();
    process.execute(
        () -> {
          GroupStream stream =
              Objects.requireNonNull(streams)
                  .subscribe(group, StreamPosition.afterSequence(afterSequence), listener);
          var _ = listener.getPage().whenComplete((_, _) -> process.execute(stream::close));
        });
    return listener.getPage();
  }
}
