package dev.fenceline.protocol;

import java.util.HashMap;
import java.util.Map;

/**
 * Divides one limit among any number of owners. An owner may add while it uses less than is left,
 * so one alone gets half, and n busy ones get 1/(n+1) each. An owner that uses nothing may add even
 * if nothing is left, from a reserve. The total stays below the limit plus the reserve plus one
 * addition.
 */
public final class SharedCapacity<K> {
  private final long limit;
  private final long reserve;
  private final Map<K, Long> usageByOwner = new HashMap<>();
  private long totalUsage;

  public SharedCapacity(long limit, long reserve) {
    this.limit = limit;
    this.reserve = reserve;
  }

  public boolean hasRoom(K owner) {
    if (2 * totalUsage < limit) {
      return true;
    }
    long usage = getUsage(owner);
    return totalUsage + usage < (usage == 0 ? limit + reserve : limit);
  }

  /** A negative {@code amount} is a refund. */
  public void addUsage(K owner, long amount) {
    if (amount != 0) {
      totalUsage += amount;
      usageByOwner.merge(
          owner, amount, (usage, added) -> usage + added == 0 ? null : usage + added);
    }
  }

  public long getUsage(K owner) {
    return usageByOwner.getOrDefault(owner, 0L);
  }

  public long getTotalUsage() {
    return totalUsage;
  }

  public void clear() {
    usageByOwner.clear();
    totalUsage = 0;
  }
}
