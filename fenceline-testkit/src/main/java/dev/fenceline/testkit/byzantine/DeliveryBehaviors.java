package dev.fenceline.testkit.byzantine;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Frame;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Behaviors that need no knowledge of the protocol, and apply to any kind of node. */
final class DeliveryBehaviors {
  private DeliveryBehaviors() {}

  /** Keeps its connections open and sends nothing. */
  static final class Silence implements ByzantineBehavior {
    @Override
    public @Nullable Frame rewriteOutbound(Connection connection, Frame frame) {
      return null;
    }
  }

  /** Sends nothing to a changing subset of its peers. */
  static final class SelectiveSilence implements ByzantineBehavior {
    private final PeerSubset ignoredPeers;

    SelectiveSilence(Environment environment) {
      this.ignoredPeers = new PeerSubset(environment);
    }

    @Override
    public @Nullable Frame rewriteOutbound(Connection connection, Frame frame) {
      return ignoredPeers.containsPeer(connection.getPeer()) ? null : frame;
    }
  }

  /** Alters one field in a share of its frames. */
  static final class Corruption implements ByzantineBehavior {
    private final RandomGenerator random;

    Corruption(Environment environment) {
      this.random = environment.random();
    }

    @Override
    public Frame rewriteOutbound(Connection connection, Frame frame) {
      return random.nextInt(6) == 0 ? Forgeries.mutateField(frame, random) : frame;
    }
  }

  /**
   * Later sends a share of the frames that it sent or received again, to any replica of the group.
   */
  static final class Replay implements ByzantineBehavior {
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

    private final Environment environment;

    Replay(Environment environment) {
      this.environment = environment;
    }

    @Override
    public Frame rewriteOutbound(Connection connection, Frame frame) {
      Principal peer = connection.getPeer();
      RandomGenerator random = environment.random();
      if (random.nextInt(frame.hasSubmit() ? 2 : 12) == 0) {
        Principal replica =
            peer.role() == Principal.Role.REPLICA ? peer : environment.keyring().getPrincipal();
        Principal target = Principal.ofReplica(replica.group(), random.nextInt(Quorums.GROUP_SIZE));
        boolean isRedirected =
            (frame.hasSubmit() || frame.hasConsensus())
                && !target.equals(environment.keyring().getPrincipal());
        Connection output = isRedirected ? environment.network().getConnection(target) : connection;
        environment
            .scheduler()
            .schedule(
                random.nextLong(MAX_DELAY_NANOS) >> random.nextInt(10), () -> output.send(frame));
      }
      return frame;
    }

    @Override
    public Frame rewriteInbound(Connection connection, Frame frame) {
      return frame.hasSubmit() || frame.hasConsensus() ? rewriteOutbound(connection, frame) : frame;
    }
  }
}
