package dev.fenceline.testkit.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** Seeded random choices. */
final class RandomSampler {
  private final SplittableRandom random;

  RandomSampler(SplittableRandom random) {
    this.random = random;
  }

  int drawIndex(int count) {
    return random.nextInt(count);
  }

  boolean drawPercent(int percent) {
    return random.nextInt(100) < percent;
  }

  /** Draws a duration whose logarithm is uniform, so that every time scale occurs. */
  long drawNanos(double minimumMs, double maximumMs) {
    return (long) (1e6 * minimumMs * StrictMath.pow(maximumMs / minimumMs, random.nextDouble()));
  }

  long drawUniformNanos(long boundNanos) {
    return random.nextLong(boundNanos);
  }

  @SafeVarargs
  final <T> T selectOne(T... items) {
    return items[random.nextInt(items.length)];
  }

  <T> T selectItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  /** Selects {@code count} different items. */
  <T> List<T> selectItems(List<T> items, int count) {
    List<T> shuffled = new ArrayList<>(items);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, Math.min(count, shuffled.size()));
  }

  /** Selects 1 to {@code maximumCount} of {@code constants}. */
  <E extends Enum<E>> Set<E> selectSubset(List<E> constants, int maximumCount) {
    return EnumSet.copyOf(selectItems(constants, 1 + random.nextInt(maximumCount)));
  }

  /** Selects more than half of {@code constants}. */
  <E extends Enum<E>> Set<E> selectMajority(List<E> constants) {
    return EnumSet.copyOf(
        selectItems(constants, 1 + random.nextInt(constants.size() / 2, constants.size())));
  }
}
