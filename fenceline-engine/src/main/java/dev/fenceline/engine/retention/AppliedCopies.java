package dev.fenceline.engine.retention;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.Outbox;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.Result;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The copies of {@link Applied} results, which outlive their blocks until a date is pruned. */
public final class AppliedCopies {
  private final WriteBuffer rows;
  private final Outbox outbox;
  private final Retention retention;

  public AppliedCopies(WriteBuffer rows, Outbox outbox, Retention retention) {
    this.rows = rows;
    this.outbox = outbox;
    this.retention = retention;
  }

  public void putCopy(long retentionDate, long location, byte[] result) {
    rows.putRow(createKey(retentionDate, location), result);
  }

  /** Keeps the copy of a result, if it has one, until {@code newRetentionDate}. */
  public void extendCopy(long retentionDate, long newRetentionDate, long location) {
    byte[] copy = rows.getRow(createKey(retentionDate, location));
    if (copy != null) {
      putCopy(newRetentionDate, location, copy);
    }
  }

  /**
   * Prefers a copy to the result's block, whose size it passes to {@code onBlockRead}. Returns null
   * if the result is pruned.
   */
  public @Nullable Applied findApplied(
      long date, long retentionDate, long location, LongConsumer onBlockRead) {
    byte[] copy = rows.getRow(createKey(retentionDate, location));
    if (copy == null && date != retentionDate) {
      // Rules version 3 has stored it under the decision's own date.
      copy = rows.getRow(createKey(date, location));
    }
    if (copy != null) {
      return KeySpace.parseRow(Result.parser(), copy).getApplied();
    }
    if (Outbox.getSequence(location) <= retention.getPrunedSequence()) {
      return null;
    }
    Outbox.LocatedResult result = outbox.readApplied(location);
    onBlockRead.accept(result.blockByteCount());
    return result.applied();
  }

  private static RowKey createKey(long retentionDate, long location) {
    return new RowKey(
        KeySpace.APPLIED_COPY.startKey(retentionDate, Long.BYTES).putLong(location).array());
  }
}
