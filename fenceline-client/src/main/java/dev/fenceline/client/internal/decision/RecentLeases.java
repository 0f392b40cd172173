package dev.fenceline.client.internal.decision;

import dev.fenceline.protocol.effect.EffectCursor;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The leases that this client has committed recently. A hint is as old as the think time, and the
 * client's own commits are what most often makes it stale. Like a hint, an overlap only selects the
 * candidates of an attempt, so a hash collision changes no outcome. See journal/extra-rounds.md.
 */
final class RecentLeases {
  /** One resource's leases in commit order, each as its start, its end and its commit time. */
  private static final class Windows {
    private static final int STRIDE = 3;

    private long[] values = new long[2 * STRIDE];
    private int length;

    void addWindow(long start, long end, long nowNanos) {
      if (length == values.length) {
        values = Arrays.copyOf(values, 2 * length);
      }
      values[length++] = start;
      values[length++] = end;
      values[length++] = nowNanos;
    }

    void removeWindow(long start) {
      for (int offset = length - STRIDE; offset >= 0; offset -= STRIDE) {
        if (values[offset] == start) {
          length -= STRIDE;
          System.arraycopy(values, offset + STRIDE, values, offset, length - offset);
          return;
        }
      }
    }

    boolean hasOverlap(long start, long end, long sinceNanos) {
      for (int offset = length - STRIDE;
          offset >= 0 && values[offset + 2] - sinceNanos >= 0;
          offset -= STRIDE) {
        if (values[offset] < end && start < values[offset + 1]) {
          return true;
        }
      }
      return false;
    }

    /** Returns whether no window remains. */
    boolean removeWindowsBefore(long limitNanos) {
      int offset = 0;
      while (offset < length && values[offset + 2] - limitNanos < 0) {
        offset += STRIDE;
      }
      length -= offset;
      System.arraycopy(values, offset, values, 0, length);
      return length == 0;
    }
  }

  private final Map<Long, Windows> windowsByResourceHash = new HashMap<>();
  private final long retentionNanos;
  private long lastPruneNanos;

  /** {@code retentionNanos} is the highest age of a hint. */
  RecentLeases(long retentionNanos, long nowNanos) {
    this.retentionNanos = retentionNanos;
    this.lastPruneNanos = nowNanos;
  }

  void recordCommit(byte[] part, long nowNanos) {
    if (nowNanos - lastPruneNanos > retentionNanos / 2) {
      lastPruneNanos = nowNanos;
      windowsByResourceHash
          .values()
          .removeIf(windows -> windows.removeWindowsBefore(nowNanos - retentionNanos));
    }
    for (EffectCursor cursor = new EffectCursor(part); cursor.advance(); ) {
      if (cursor.getOperation() == EffectCursor.ACQUIRE_LEASE) {
        windowsByResourceHash
            .computeIfAbsent(cursor.getResourceHash(), hash -> new Windows())
            .addWindow(cursor.getFirstOperand(), cursor.getSecondOperand(), nowNanos);
      } else if (cursor.getOperation() == EffectCursor.RELEASE_LEASE) {
        Windows windows = windowsByResourceHash.get(cursor.getResourceHash());
        if (windows != null) {
          windows.removeWindow(cursor.getFirstOperand());
        }
      }
    }
  }

  /** Returns whether {@code part} overlaps a lease that was committed since {@code sinceNanos}. */
  boolean hasOverlap(byte[] part, long sinceNanos) {
    for (EffectCursor cursor = new EffectCursor(part); cursor.advance(); ) {
      Windows windows =
          cursor.getOperation() == EffectCursor.ACQUIRE_LEASE
              ? windowsByResourceHash.get(cursor.getResourceHash())
              : null;
      if (windows != null
          && windows.hasOverlap(cursor.getFirstOperand(), cursor.getSecondOperand(), sinceNanos)) {
        return true;
      }
    }
    return false;
  }
}
