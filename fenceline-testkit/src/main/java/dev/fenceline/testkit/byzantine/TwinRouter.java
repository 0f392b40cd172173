package dev.fenceline.testkit.byzantine;

import com.google.protobuf.UnknownFieldSet;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.Frame;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Connects one of two copies of a replica to its side of the cluster. Colluding twins reach each
 * other on both sides: a frame between them carries its side in a field that is otherwise unused.
 */
final class TwinRouter implements Lie {
  private static final int SIDE_FIELD_NUMBER = 1000;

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
    UnknownFieldSet.Field field = UnknownFieldSet.Field.newBuilder().addVarint(side).build();
    return frame.toBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(SIDE_FIELD_NUMBER, field).build())
        .build();
  }

  @Override
  public @Nullable Frame rewriteInbound(Connection connection, Frame frame) {
    boolean isForThisCopy =
        isColluder.test(connection.getPeer())
            ? frame
                .getUnknownFields()
                .getField(SIDE_FIELD_NUMBER)
                .getVarintList()
                .contains((long) side)
            : isOnSide.test(connection.getPeer());
    // Evidence would stop the copy, and a faulty replica does not help to expose itself.
    return isForThisCopy && !frame.hasEvidence() ? frame : null;
  }
}
