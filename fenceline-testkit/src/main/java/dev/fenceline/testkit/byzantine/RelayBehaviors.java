package dev.fenceline.testkit.byzantine;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.RelayAuthenticator;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.RelayReply;
import dev.fenceline.protocol.wire.RelayRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Abuses of the relay of launches and reads. */
final class RelayBehaviors {
  private RelayBehaviors() {}

  private static boolean isRelayed(Frame frame) {
    return frame.hasRelayRequest() || frame.hasRelayReply();
  }

  /**
   * Drops, delays, reorders, repeats and corrupts what it relays. As a follower it also passes the
   * requests to its peers, so that their answers would come to it.
   */
  record Tampering(Environment environment) implements ByzantineBehavior {
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

    @Override
    public @Nullable Frame rewriteOutbound(Connection connection, Frame frame) {
      if (!isRelayed(frame)) {
        return frame;
      }
      RandomGenerator random = environment.random();
      return switch (random.nextInt(12)) {
        case 0 -> null;
        case 1 -> Forgeries.mutateField(frame, random);
        case 2, 3 -> {
          long delayNanos = random.nextLong(MAX_DELAY_NANOS) >> random.nextInt(10);
          environment.scheduler().schedule(delayNanos, () -> connection.send(frame));
          yield random.nextBoolean() ? frame : null;
        }
        default -> frame;
      };
    }

    @Override
    public Frame rewriteInbound(Connection connection, Frame frame) {
      Principal self = environment.keyring().getPrincipal();
      if (frame.hasRelayRequest() && connection.getPeer().isReplicaOf(self.group())) {
        // One random peer at a time keeps two liars from multiplying the frame without end.
        int index = (self.index() + environment.random().nextInt(1, 7)) % Quorums.GROUP_SIZE;
        environment.network().getConnection(Principal.ofReplica(self.group(), index)).send(frame);
      }
      return frame;
    }
  }

  /** Holds each relayed request for a little less than the client's timeout for the relay. */
  record Delay(Scheduler scheduler) implements ByzantineBehavior {
    private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(230);

    @Override
    public @Nullable Frame rewriteOutbound(Connection connection, Frame frame) {
      if (!frame.hasRelayRequest()) {
        return frame;
      }
      scheduler.schedule(DELAY_NANOS, () -> connection.send(frame));
      return null;
    }
  }

  /** Answers each relayed read with the initial state in the name of all 7, under its own key. */
  static final class Impersonation implements ByzantineBehavior {
    private final Map<Long, RelayAuthenticator> authenticatorsBySession = new HashMap<>();
    private long sequence = 1L << 40;

    @Override
    public Frame rewriteInbound(Connection connection, Frame frame) {
      if (frame.getRelayKey().getKey().size() == RelayAuthenticator.KEY_BYTES) {
        authenticatorsBySession.put(
            frame.getRelayKey().getSessionId(),
            new RelayAuthenticator(frame.getRelayKey().getKey(), false));
      }
      RelayRequest request = frame.getRelayRequest();
      RelayAuthenticator authenticator = authenticatorsBySession.get(request.getSessionId());
      Frame relayed = Forgeries.parseOrDefault(Frame.getDefaultInstance(), request.getFrame());
      if (authenticator == null
          || !relayed.hasRead()
          || connection.getPeer().role() != Principal.Role.COORDINATOR) {
        return frame;
      }
      ByteString answer = ReadBehaviors.createStaleReply(relayed.getRead()).toByteString();
      RelayReply.Builder reply =
          RelayReply.newBuilder()
              .setSessionId(request.getSessionId())
              .setSequence(++sequence)
              .setFrame(answer)
              .setTag(
                  authenticator.createTag(sequence, RelayAuthenticator.computeFrameDigest(answer)));
      for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
        connection.send(Frame.newBuilder().setRelayReply(reply.setReplicaIndex(index)).build());
      }
      return frame;
    }
  }
}
