package dev.fenceline.testkit.byzantine;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Network;
import dev.fenceline.protocol.wire.Frame;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a node and its network, and applies {@link ByzantineBehavior}s in both directions.
 */
final class Interceptor implements Endpoint, Network {
  private final Environment environment;
  private final List<ByzantineBehavior> behaviors;
  private final Map<Connection, InterceptedConnection> connections = new HashMap<>();
  private @Nullable Endpoint node;

  Interceptor(Environment environment, List<ByzantineBehavior> behaviors) {
    this.environment = environment;
    this.behaviors = behaviors;
  }

  /** Creates the node on an environment whose network is this interceptor. */
  <T extends Endpoint> T createNode(Function<Environment, T> factory) {
    T created =
        factory.apply(
            new Environment(
                environment.membership(),
                environment.keyring(),
                environment.scheduler(),
                this,
                environment.random()));
    node = created;
    return created;
  }

  @Override
  public Connection getConnection(Principal replica) {
    return interceptConnection(environment.network().getConnection(replica));
  }

  private Connection interceptConnection(Connection connection) {
    return connections.computeIfAbsent(connection, InterceptedConnection::new);
  }

  @Override
  public void onConnected(Connection connection) {
    Objects.requireNonNull(node).onConnected(interceptConnection(connection));
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    Frame rewritten = frame;
    for (int index = 0; index < behaviors.size() && rewritten != null; index++) {
      rewritten = behaviors.get(index).rewriteInbound(connection, rewritten);
    }
    if (rewritten != null) {
      Objects.requireNonNull(node).onFrame(interceptConnection(connection), rewritten);
    }
  }

  @Override
  public void onDisconnected(Connection connection) {
    Objects.requireNonNull(node).onDisconnected(interceptConnection(connection));
    if (connection.getPeer().role() != Principal.Role.REPLICA) {
      connections.remove(connection);
    }
  }

  private final class InterceptedConnection implements Connection {
    private final Connection connection;

    InterceptedConnection(Connection connection) {
      this.connection = connection;
    }

    @Override
    public Principal getPeer() {
      return connection.getPeer();
    }

    @Override
    public boolean send(Frame frame) {
      return sendRewritten(frame, connection::send);
    }

    @Override
    public boolean sendDeferred(Frame frame) {
      return sendRewritten(frame, connection::sendDeferred);
    }

    private boolean sendRewritten(Frame frame, Predicate<Frame> sender) {
      Frame rewritten = frame;
      for (int index = 0; index < behaviors.size() && rewritten != null; index++) {
        rewritten = behaviors.get(index).rewriteOutbound(connection, rewritten);
      }
      return rewritten == null ? connection.isConnected() : sender.test(rewritten);
    }

    @Override
    public void flush() {
      connection.flush();
    }

    @Override
    public boolean isConnected() {
      return connection.isConnected();
    }

    @Override
    public boolean isWritable() {
      return connection.isWritable();
    }

    @Override
    public void close() {
      connection.close();
      connections.remove(connection);
    }
  }
}
