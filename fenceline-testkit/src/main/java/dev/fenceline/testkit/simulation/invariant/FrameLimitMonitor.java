package dev.fenceline.testkit.simulation.invariant;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.limit.FrameLimits;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.SenderRole;
import dev.fenceline.testkit.simulation.world.SimulatedNetwork;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Drops the frames that the transport refuses. No input may make an honest replica send one, since
 * its recipient would close the connection.
 */
public final class FrameLimitMonitor implements SimulatedNetwork.FrameFilter {
  private final Predicate<Principal> isByzantineReplica;
  private final Function<Principal, ProtocolVersion> getSenderVersion;
  private Frame lastAcceptedFrame = Frame.getDefaultInstance();
  private SenderRole lastAcceptedRole = SenderRole.SENDER_ROLE_UNSPECIFIED;

  public FrameLimitMonitor(
      Predicate<Principal> isByzantineReplica,
      Function<Principal, ProtocolVersion> getSenderVersion) {
    this.getSenderVersion = getSenderVersion;
    this.isByzantineReplica = isByzantineReplica;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean acceptFrame(Principal sender, Principal receiver, Frame frame) {
    boolean isReplica = sender.role() == Principal.Role.REPLICA;
    // A replica is a client only for the batches and reports that it sends to another group.
    SenderRole role =
        FrameLimits.getRole(
            sender, receiver, isReplica && !frame.hasSubmit() && !frame.hasDeliveryReport());
    if (frame == lastAcceptedFrame && role == lastAcceptedRole) {
      return true;
    }
    try {
      FrameLimits.checkFrame(role, frame.toByteArray(), getSenderVersion.apply(sender));
    } catch (InvalidProtocolBufferException exception) {
      if (isReplica && !isByzantineReplica.test(sender)) {
        throw new IllegalStateException(
            sender + " sent an invalid frame to " + receiver + ": " + exception.getMessage(),
            exception);
      }
      return false;
    }
    lastAcceptedFrame = frame;
    lastAcceptedRole = role;
    return true;
  }
}
