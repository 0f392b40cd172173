package dev.fenceline.engine.calendar;

import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.RowCache;

/** The cache entry of one row of a calendar. */
final class LeasePage extends RowCache.Entry {
  private static final int OVERHEAD_BYTES = 160;

  final long highestEnd;

  /** Call {@link #startChange} before modifying it. */
  LeaseList leases;

  private final Calendar calendar;

  LeasePage(Calendar calendar, long highestEnd, LeaseList leases) {
    this.calendar = calendar;
    this.highestEnd = highestEnd;
    this.leases = leases;
  }

  int getByteCount() {
    return OVERHEAD_BYTES + leases.getByteCount();
  }

  /** Adds the page to the next flush. Copies its leases if an earlier flush may still read them. */
  LeaseList startChange(RowCache cache) {
    if (!cache.isDirty(this)) {
      LeaseList changed = cache.isStored(this) ? leases : leases.copyList();
      leases = changed;
      cache.markDirty(this);
      cache.addChange(writer -> writeRow(changed, writer));
    }
    return leases;
  }

  @Override
  protected boolean tryEvict() {
    if (!leases.isDeleted) {
      calendar.forgetPage(this);
    }
    return true;
  }

  private void writeRow(LeaseList content, Checkpoint.Writer writer) {
    if (content.isDeleted) {
      writer.delete(calendar.createPageKey(highestEnd));
    } else {
      writer.put(calendar.createPageKey(highestEnd), content.encodeRow());
    }
  }
}
