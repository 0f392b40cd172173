package dev.fenceline.engine.decision;

import dev.fenceline.engine.retention.Retention;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The dates that have a decision row, which a request with an implicit date searches. */
public final class DecisionDates {
  /** Rules version 2 searches this many dates in each direction. More need an index by name. */
  public static final int MAX_SEARCHED_COUNT = 256;

  static final long NO_DATE = Long.MAX_VALUE;

  private final Retention retention;

  /** Ascending. It may start with pruned dates, which no search reaches. */
  private final LongArrayList dates = new LongArrayList();

  DecisionDates(StateReader reader, Retention retention) {
    this.retention = retention;
    for (int count = 0; count == dates.size(); count++) {
      reader.scan(
          KeySpace.DECISION.createKey(count == 0 ? 0 : dates.getLong(count - 1) + 1),
          KeySpace.DECISION.createKey(Long.MAX_VALUE),
          (key, _) -> {
            dates.add(KeySpace.getNumber(key));
            return false;
          });
    }
  }

  void addDate(long date) {
    int index = searchDate(date);
    if (index < 0) {
      dates.add(-index - 1, date);
      if (retention.isPruned(dates.getLong(0))) {
        dates.removeIf((long listed) -> retention.isPruned(listed));
      }
    }
  }

  /** Returns the first date from {@code minimumDate} on, or {@link #NO_DATE}. */
  long findNextDate(long minimumDate) {
    int found = searchDate(minimumDate);
    int index = found < 0 ? -found - 1 : found;
    return index == dates.size() ? NO_DATE : dates.getLong(index);
  }

  /** Returns the highest date that is not pruned, or 0. */
  long getLastDate() {
    long date = dates.isEmpty() ? 0 : dates.getLong(dates.size() - 1);
    return retention.isPruned(date) ? 0 : date;
  }

  /** Returns the retained dates near {@code date} that rules version 2 searches, ascending. */
  LongArrayList listNearDates(long date) {
    int found = searchDate(date);
    int earlierCount = found < 0 ? -found - 1 : found;
    int laterIndex = found < 0 ? earlierCount : found + 1;
    LongArrayList nearDates =
        new LongArrayList(
            dates.subList(
                Math.max(0, earlierCount - MAX_SEARCHED_COUNT),
                Math.min(dates.size(), laterIndex + MAX_SEARCHED_COUNT)));
    long dateFloor = retention.getDateFloor();
    nearDates.removeIf((long other) -> other < dateFloor);
    return nearDates;
  }

  private int searchDate(long date) {
    return Arrays.binarySearch(dates.elements(), 0, dates.size(), date);
  }
}
