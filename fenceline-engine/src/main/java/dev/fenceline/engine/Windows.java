package dev.fenceline.engine;

import dev.fenceline.protocol.effect.EffectCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** A union of half-open windows, as sorted and disjoint pairs of start and end. */
final class Windows {
  private static final Windows EMPTY = new Windows(new long[0]);

  private final long[] bounds;

  private Windows(long[] bounds) {
    this.bounds = bounds;
  }

  /** Returns the windows that a chain acquires. */
  static Windows collectAcquired(ResolvedEffect chain) {
    return collectWindows(chain, EffectCursor.ACQUIRE_LEASE);
  }

  /** Returns the first second of each lease that a chain releases. */
  static Windows collectReleased(ResolvedEffect chain) {
    return collectWindows(chain, EffectCursor.RELEASE_LEASE);
  }

  boolean containsTime(long time) {
    return overlapsWindow(time, time + 1);
  }

  /** Searches the larger set, so that many large parts do not make admission quadratic. */
  boolean overlapsWindows(Windows other) {
    if (bounds.length > other.bounds.length) {
      return other.overlapsWindows(this);
    }
    for (int index = 0; index < bounds.length; index += 2) {
      if (other.overlapsWindow(bounds[index], bounds[index + 1])) {
        return true;
      }
    }
    return false;
  }

  private boolean overlapsWindow(long start, long end) {
    int found = Arrays.binarySearch(bounds, start);
    int nextIndex = found >= 0 ? found + 1 : -found - 1;
    // An odd index is an end, so start is inside that window.
    return nextIndex % 2 == 1 || (nextIndex < bounds.length && bounds[nextIndex] < end);
  }

  private static long getEnd(ResolvedEffect effect) {
    return effect.isAcquire() ? effect.second : effect.first + 1;
  }

  private static Windows collectWindows(ResolvedEffect chain, int operation) {
    if (chain.next == null) {
      return chain.operation == operation
          ? new Windows(new long[] {chain.first, getEnd(chain)})
          : EMPTY;
    }
    List<ResolvedEffect> effects = new ArrayList<>();
    for (ResolvedEffect effect = chain; effect != null; effect = effect.next) {

      if (effect.operation == operation) {
        effects.add(effect);
      }
    }
    if (effects.isEmpty()) {
      return EMPTY;
    }
    effects.sort(Comparator.comparingLong(effect -> effect.first));
    long[] bounds = new long[effects.size() * 2];
    int length = 0;
    for (ResolvedEffect effect : effects) {
      long end = getEnd(effect);
      if (length > 0 && effect.first <= bounds[length - 1]) {
        bounds[length - 1] = Math.max(bounds[length - 1], end);
      } else {
        bounds[length++] = effect.first;
        bounds[length++] = end;
      }
    }
    return new Windows(length == bounds.length ? bounds : Arrays.copyOf(bounds, length));
  }
}
