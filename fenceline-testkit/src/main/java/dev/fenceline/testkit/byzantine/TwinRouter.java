package dev.fenceline.testkit.byzantine;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.SnapshotChunk;
import dev.fenceline.protocol.wire.SnapshotMessage;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Connects one of two copies of a replica to its side of the cluster. Colluding twins reach each
 * other on both sides: a frame between them travels inside a snapshot chunk, whose sequence is its
 * side.
 */
final class TwinRouter implements ByzantineBehavior {
  private final int side;
  private final Predicate<Principal> isOnSide;
  private final Predicate<Principal> isColluder;

  TwinRouter(int side, Predicate<Principal> isOnSide, Predicate<Principal> isColluder) {
    this.side = side;
    this.isOnSide = isOnSide;
    this.isColluder = isColluder;
  }

  @Override
  public @Nullable Frame rewriteOutbound(Connection connection, Frame frame) {
    if (!isColluder.test(connection.getPeer())) {
      return isOnSide.test(connection.getPeer()) ? frame : null;
    }
    return Frame.newBuilder()
        .setSnapshot(
            SnapshotMessage.newBuilder()
                .setSequence(side)
                .setChunk(SnapshotChunk.newBuilder().setRows(frame.toByteString())))
        .build();
  }

  @Override
  public @Nullable Frame rewriteInbound(Connection connection, Frame frame) {
    Frame content =
        isColluder.test(connection.getPeer())
            ? unwrapFrame(frame)
            : isOnSide.test(connection.getPeer()) ? frame : null;
    // Evidence would stop the copy, and a faulty replica does not help to expose itself.
    return content == null || content.hasEvidence() ? null : content;
  }

  /** Returns null unless {@code frame} wraps a frame for this side. */
  private @Nullable Frame unwrapFrame(Frame frame) {
    try {
      return frame.hasSnapshot() && frame.getSnapshot().getSequence() == side
          ? Frame.parseFrom(frame.getSnapshot().getChunk().getRows())
          : null;
    } catch (InvalidProtocolBufferException _) {
      return null;
    }
  }
}
