package dev.fenceline.engine.access;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.ZoneMoveRow;
import dev.fenceline.protocol.wire.ZoneMoveRowOrBuilder;
import dev.fenceline.protocol.wire.ZonePage;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The state of the zone moves in which this group takes part, and the pages that it exports. */
public final class ZoneMoveRows {
  private final WriteBuffer rows;
  private final Map<Integer, ZoneMoveRow.Builder> moves = new HashMap<>();
  private final Set<Integer> changedMoveIds = new TreeSet<>();

  public ZoneMoveRows(StateReader reader, WriteBuffer rows) {
    this.rows = rows;
    KeySpace.ZONE_MOVE
        .loadRows(reader, ZoneMoveRow.parser())
        .forEach((id, row) -> moves.put(id.intValue(), row.toBuilder()));
  }

  /** Returns the default instance if the group has executed no step that changes the move. */
  public ZoneMoveRowOrBuilder getRow(ZoneMove move) {
    ZoneMoveRow.Builder row = moves.get(move.id());
    return row == null ? ZoneMoveRow.getDefaultInstance() : row;
  }

  public ZoneMoveRow.Builder updateRow(ZoneMove move) {
    changedMoveIds.add(move.id());
    return moves.computeIfAbsent(move.id(), _ -> ZoneMoveRow.newBuilder());
  }

  /** Adds the move's next page to its count, size and digest. */
  public void countPage(ZoneMove move, ByteString records) {
    ZoneMoveRow.Builder row = updateRow(move);
    row.setPageCount(row.getPageCount() + 1)
        .setByteCount(row.getByteCount() + records.size())
        .setDigest(
            Digests.computeDigest(Digests.Domain.ZONE_PAGE, row.getDigest().concat(records)));
  }

  public void appendPage(ZoneMove move, ByteString records) {
    long index = getRow(move).getPageCount();
    // The index keeps the value of an empty page from being empty.
    ZonePage page = ZonePage.newBuilder().setIndex(index + 1).setRecords(records).build();
    rows.putRow(createPageKey(move, index), page.toByteArray());
    countPage(move, records);
  }

  public @Nullable ZonePage findPage(ZoneMove move, long index) {
    byte[] value =
        getRow(move).getArePagesDeleted() ? null : rows.getRow(createPageKey(move, index));
    return value == null
        ? null
        : KeySpace.parseRow(ZonePage.parser(), value).toBuilder().setIndex(index).build();
  }

  /** Requires that the move gets no further page. */
  public void deletePages(ZoneMove move) {
    if (!getRow(move).getArePagesDeleted()) {
      updateRow(move).setArePagesDeleted(true).clearOpenPage().clearDeferredResources();
      rows.deleteRangeAtCheckpoint(
          KeySpace.ZONE_PAGE.createKey(move.id()), KeySpace.ZONE_PAGE.createKey(move.id() + 1L));
    }
  }

  public void captureChanges(Checkpoint checkpoint) {
    for (int id : changedMoveIds) {
      byte[] value = Objects.requireNonNull(moves.get(id)).build().toByteArray();
      checkpoint.addChange(writer -> writer.put(KeySpace.ZONE_MOVE.createKey(id), value));
    }
    changedMoveIds.clear();
    rows.captureChanges(checkpoint);
  }

  public void onCheckpointStored(long sequence) {
    rows.onCheckpointStored(sequence);
  }

  private static RowKey createPageKey(ZoneMove move, long index) {
    return new RowKey(KeySpace.ZONE_PAGE.startKey(move.id(), Long.BYTES).putLong(index).array());
  }
}
