package dev.fenceline.engine.retention;

import dev.fenceline.protocol.effect.EffectCursor;
import java.util.Iterator;
import java.util.List;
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
    if (location < 0 || Outbox.getSequence(location) <= retention.getPrunedSequence()) {
      return null;
    }
    Outbox.LocatedResult result = outbox.readApplied(location);
    onBlockRead.accept(result.blockByteCount());
    return result.applied();
  }

  /** Returns the results of one part as one, or null if any is pruned. */
  public @Nullable Applied findMergedApplied(long date, long retentionDate, List<Long> locations) {
    Applied merged = null;
    for (long location : locations) {
      Applied applied = findApplied(date, retentionDate, location, _ -> {});
      if (applied == null) {
        return null;
      }
      merged = merged == null ? applied : mergeApplied(merged, applied);
    }
    return merged;
  }

  /** Returns a negative location, for a result that is in no block. */
  public static long createCopyLocation(long pageIndex, int index) {
    return Long.MIN_VALUE | Outbox.createLocation(pageIndex, index);
  }

  public static Applied mergeApplied(Applied first, Applied second) {
    Applied.Builder merged = first.toBuilder().clearVersions().clearReleasedLeaseEnds();
    Iterator<Long> firstEnds = first.getReleasedLeaseEndsList().iterator();
    Iterator<Long> secondEnds = second.getReleasedLeaseEndsList().iterator();
    for (EffectCursor cursor = new EffectCursor(first.getPart().toByteArray());
        cursor.advance(); ) {
      boolean isInFirst = first.getVersions(cursor.getIndex()) != 0;
      long version = (isInFirst ? first : second).getVersions(cursor.getIndex());
      merged.addVersions(version);
      if (version != 0 && cursor.getOperation() == EffectCursor.RELEASE_LEASE) {
        merged.addReleasedLeaseEnds((isInFirst ? firstEnds : secondEnds).next());
      }
    }
    return merged.build();
  }

  private static RowKey createKey(long retentionDate, long location) {
    return new RowKey(
        KeySpace.APPLIED_COPY.startKey(retentionDate, Long.BYTES).putLong(location).array());
  }
}
