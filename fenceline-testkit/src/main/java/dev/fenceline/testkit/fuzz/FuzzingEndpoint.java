package dev.fenceline.testkit.fuzz;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.limit.FrameLimits;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.SenderRole;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A faulty member that sends generated frames to the members that it dials and to those that dial
 * it. It runs in the simulator and on the real transport. Use it only on its scheduler's thread.
 */
public final class FuzzingEndpoint implements Endpoint {
  /** Few frames that exceed a limit are sent, because each one costs a reconnection. */
  private static final int INVALID_FRAME_PERIOD = 64;

  private final Environment environment;
  private final @Nullable Endpoint delegate;
  private final FrameGenerator generator;
  private final List<Connection> dialedConnections;
  private final List<Connection> connections;
  private final Set<Frame.KindCase> sentKinds = EnumSet.noneOf(Frame.KindCase.class);
  private int sentFrameCount;

  /**
   * Dials {@code targets}.
   *
   * @param group the group for which it signs requests
   * @param delegate also receives the network events, so that the member keeps its honest role
   */
  public FuzzingEndpoint(
      Environment environment, int group, List<Principal> targets, @Nullable Endpoint delegate) {
    this.environment = environment;
    this.delegate = delegate;
    generator = new FrameGenerator(environment, group);
    dialedConnections =
        targets.stream()
            .filter(target -> !target.equals(environment.keyring().getPrincipal()))
            .map(environment.network()::getConnection)
            .toList();
    connections = new ArrayList<>(dialedConnections);
  }

  /** Adds a genuine frame to those from which it derives its own. */
  public void observeFrame(Frame frame) {
    generator.observeFrame(frame);
  }

  /** Generates a frame for a random connection. */
  public void sendFrame() {
    sendFrame(connections.get(environment.random().nextInt(connections.size())));
  }

  private void sendFrame(Connection connection) {
    if (!connection.isWritable()) {
      return;
    }
    SenderRole role =
        FrameLimits.getRole(
            environment.keyring().getPrincipal(),
            connection.getPeer(),
            !dialedConnections.contains(connection));
    Frame frame = generator.generateFrame(role);
    if (FrameLimits.isOversized(frame)) {
      return;
    }
    try {
      FrameLimits.checkFrame(
          role, frame.toByteArray(), environment.membership().getConfig().getProtocolVersion());
      if (connection.send(frame)) {
        sentKinds.add(frame.getKindCase());
        sentFrameCount++;
      }
    } catch (InvalidProtocolBufferException _) {
      if (environment.random().nextInt(INVALID_FRAME_PERIOD) == 0) {
        connection.send(frame);
      }
    }
  }

  /** Returns the number of sent frames that were within the limits. */
  public int getSentFrameCount() {
    return sentFrameCount;
  }

  /** Returns the kinds of the sent frames that were within the limits. */
  public Set<Frame.KindCase> getSentKinds() {
    return Set.copyOf(sentKinds);
  }

  @Override
  public void onConnected(Connection connection) {
    if (delegate != null) {
      delegate.onConnected(connection);
    }
  }

  /** Answers a client's request with a generated frame, while the request is still pending. */
  @Override
  public void onFrame(Connection connection, Frame frame) {
    observeFrame(frame);
    if (!dialedConnections.contains(connection)) {
      if (!connections.contains(connection)) {
        connections.add(connection);
      }
      sendFrame(connection);
    }
    if (delegate != null) {
      delegate.onFrame(connection, frame);
    }
  }

  @Override
  public void onDisconnected(Connection connection) {
    if (!dialedConnections.contains(connection)) {
      connections.remove(connection);
    }
    if (delegate != null) {
      delegate.onDisconnected(connection);
    }
  }
}
