package dev.fenceline.engine.retention;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.Outbox;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.WinnerPart;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The copies of {@link Applied} results, which outlive their blocks until a date is pruned. */
public final class AppliedCopies {
  private static final int ROWS_PER_READ = 64;
  private static final int RETAINED_PAGE_BYTES = 256 << 10;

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
    if (isPruned(location)) {
      return null;
    }
    Outbox.LocatedResult result = outbox.readApplied(location);
    onBlockRead.accept(result.blockByteCount());
    return result.applied();
  }

  /** Keeps the name of a commit that {@code move} has copied, while a retry must find it. */
  public void retainName(ZoneMove move, WinnerPart name) {
    long retentionDate =
        retention.policy.computeRetentionDate(
            name.getDecision().getDate(), name.getMoved().getLastLeaseEnd());
    if (retentionDate >= retention.policy.computeDate(retention.getTimeSeconds())) {
      Result.Builder result = Result.newBuilder();
      result
          .getZoneMoveBuilder()
          .setMoveId(move.id())
          .setSource(move.source())
          .getRecordedCommitsBuilder()
          .addCommits(name);
      ByteString value = result.build().toByteString();
      rows.putRow(
          new RowKey(
              KeySpace.APPLIED_COPY
                  .startKey(retentionDate, Long.BYTES + Digests.SIZE)
                  .putLong(-1)
                  .put(Digests.computeDigest(Digests.Domain.ZONE_PAGE, value).toByteArray())
                  .array()),
          value.toByteArray());
    }
  }

  /** Adds the next page of the names, and of the copies whose blocks the group lacks. */
  public void addRetainedResults(ByteString fromKey, RestoreAnswer.Builder answer) {
    if (retention.getPrunedSequence() == 0 && retention.getPrunedBeforeDate() == 0) {
      return;
    }
    byte[] key = KeySpace.APPLIED_COPY.createKey(retention.getPrunedBeforeDate());
    if (Arrays.compareUnsigned(fromKey.toByteArray(), key) > 0) {
      key = fromKey.toByteArray();
    }
    byte[] endKey = KeySpace.APPLIED_COPY.createKey(Long.MAX_VALUE);
    int byteCount = 0;
    while (Arrays.compareUnsigned(key, endKey) < 0) {
      NavigableMap<RowKey, byte[]> page = rows.readPage(key, endKey, ROWS_PER_READ);
      key = endKey;
      for (Map.Entry<RowKey, byte[]> row : page.entrySet()) {
        byte[] rowKey = row.getKey().getBytes();
        if (byteCount >= RETAINED_PAGE_BYTES) {
          answer.setNextRetainedKey(ByteString.copyFrom(rowKey));
          return;
        }
        byteCount += row.getValue().length;
        key = Arrays.copyOf(rowKey, rowKey.length + 1);
        if (isPruned(ByteBuffer.wrap(rowKey).getLong(1 + Long.BYTES))) {
          answer.addRetainedResults(ByteString.copyFrom(row.getValue()));
        }
      }
    }
  }

  private boolean isPruned(long location) {
    return location < 0 || Outbox.getSequence(location) <= retention.getPrunedSequence();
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
