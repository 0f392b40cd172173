package dev.fenceline.client.internal.call;

import dev.fenceline.client.FencelineException;
import java.util.HashMap;
import java.util.Map;

/** A thread-safe limit on unfinished work, which refuses the excess at once. */
public final class Permits {
  /** Stands for work that counts only against the total. */
  public static final int NO_GROUP = -1;

  /** One group's work leaves this fraction of its own count free, so its outage cannot take all. */
  private static final int PERMITS_PER_RESERVED_PERMIT = 4;

  private final String limitDescription;
  private final Map<Integer, Integer> countsByGroup = new HashMap<>();
  private int freeCount;

  public Permits(String optionName, int limit) {
    this.freeCount = limit;
    this.limitDescription = optionName + "=" + limit;
  }

  public synchronized void acquire(int group) {
    if (freeCount == 0) {
      throw new FencelineException(
          FencelineException.Code.RESOURCE_EXHAUSTED, "the client has reached " + limitDescription);
    }
    if (group != NO_GROUP) {
      if (countsByGroup.getOrDefault(group, 0) >= (long) freeCount * PERMITS_PER_RESERVED_PERMIT) {
        throw new FencelineException(
            FencelineException.Code.RESOURCE_EXHAUSTED,
            "the calls that wait for group=" + group + " have their share of " + limitDescription);
      }
      countsByGroup.merge(group, 1, Integer::sum);
    }
    freeCount--;
  }

  public synchronized void release(int group) {
    countsByGroup.computeIfPresent(group, (key, count) -> count - 1);
    freeCount++;
  }
}
