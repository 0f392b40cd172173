package dev.fenceline.engine;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The dates that have a decision row, which a request with an implicit date searches. */
final class DecisionDates {
  /** Bounds a search in each direction. It covers 7 days at a granularity of one hour. */
  static final int MAX_SEARCHED_COUNT = 256;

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

  /**
   * Lists the retained dates before {@code date} and then those after it, nearest first. Lists none
   * if {@code date} itself is past retention.
   */
  LongArrayList listOtherDates(long date) {
    int found = searchDate(date);
    int earlierCount = found < 0 ? -found - 1 : found;
    int laterIndex = found < 0 ? earlierCount : found + 1;
    LongArrayList others = new LongArrayList();
    for (int index = earlierCount - 1;
        index >= Math.max(0, earlierCount - MAX_SEARCHED_COUNT);
        index--) {
      others.add(dates.getLong(index));
    }
    others.addAll(
        dates.subList(laterIndex, Math.min(dates.size(), laterIndex + MAX_SEARCHED_COUNT)));
    long dateFloor = retention.getDateFloor();
    others.removeIf((long other) -> Math.min(date, other) < dateFloor);
    return others;
  }

  private int searchDate(long date) {
    return Arrays.binarySearch(dates.elements(), 0, dates.size(), date);
  }
}
