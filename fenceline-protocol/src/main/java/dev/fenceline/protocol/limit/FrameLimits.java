package dev.fenceline.protocol.limit;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.SenderRole;

/** Parses the frames of peers, each of which may send only the kinds of its role. */
public final class FrameLimits {

  /** The leading bytes of a frame that hold the tag of its kind. No frame is shorter. */
  public static final int KIND_BYTES = 2;

  private static final MessageLimits LIMITS = MessageLimits.compileType(Frame.getDescriptor());

  private FrameLimits() {}

  /**
   * Returns the role of {@code sender} on a connection to {@code recipient}.
   *
   * @param isServer whether the recipient has dialed the sender
   */
  public static SenderRole getRole(Principal sender, Principal recipient, boolean isServer) {
    if (recipient.role() == Principal.Role.REPLICA
        && sender.isReplicaOf(recipient.group())
        && !sender.equals(recipient)) {
      return SenderRole.GROUP_PEER;
    }
    if (isServer) {
      return sender.role() == Principal.Role.REPLICA
          ? SenderRole.REPLICA_SERVER
          : SenderRole.LEDGER_SERVER;
    }
    return getClientRole(sender);
  }

  /** Returns the role of {@code sender} toward a group of which it is no member. */
  public static SenderRole getClientRole(Principal sender) {
    return switch (sender.role()) {
      case REPLICA -> SenderRole.OTHER_REPLICA;
      case COORDINATOR -> SenderRole.COORDINATOR;
      case CONSUMER -> SenderRole.CONSUMER;
      case OPERATOR -> SenderRole.OPERATOR;
    };
  }

  /**
   * Throws unless {@code role} may send a frame of {@code frameBytes} that starts with the two
   * bytes. They hold its tag, so a recipient can refuse the frame before it buffers the rest.
   */
  public static void checkKind(SenderRole role, byte firstByte, byte secondByte, int frameBytes)
      throws InvalidProtocolBufferException {
    FieldRule rule =
        LIMITS.getRule(firstByte >= 0 ? firstByte : secondByte << 7 | (firstByte & 0x7f));
    if (!rule.senders.contains(role)) {
      throw new InvalidProtocolBufferException("the role " + role + " may not send " + rule.name);
    }
    rule.checkSize(frameBytes);
  }

  /** Throws if {@code bytes} is malformed, exceeds a limit or has a kind of another role. */
  public static void checkFrame(SenderRole role, byte[] bytes, ProtocolVersion version)
      throws InvalidProtocolBufferException {
    if (bytes.length < KIND_BYTES) {
      throw new InvalidProtocolBufferException("the frame has no kind");
    }
    checkKind(role, bytes[0], bytes[1], bytes.length);
    LIMITS.checkMessage(CodedInputStream.newInstance(bytes), version);
  }

  public static boolean isKindAllowed(SenderRole role, Frame frame) {
    return !LIMITS.isFieldForbidden(role, frame.getKindCase().getNumber());
  }

  /** Returns whether a recipient would refuse {@code frame} for its size. */
  public static boolean isOversized(Frame frame) {
    FieldRule rule = LIMITS.findRule(frame.getKindCase().getNumber());
    return rule != null && frame.getSerializedSize() > rule.maxBytes;
  }

  /** Parses a frame that passes {@link #checkFrame}. */
  public static Frame parseFrame(SenderRole role, byte[] bytes, ProtocolVersion version)
      throws InvalidProtocolBufferException {
    checkFrame(role, bytes, version);
    return Frame.parseFrom(bytes);
  }
}
