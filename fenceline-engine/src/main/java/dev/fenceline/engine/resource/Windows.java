package dev.fenceline.engine.resource;

import dev.fenceline.protocol.effect.EffectCursor;
import it.unimi.dsi.fastutil.longs.LongArrays;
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

  int getCount() {
    return bounds.length / 2;
  }

  long getStart(int index) {
    return bounds[2 * index];
  }

  long getEnd(int index) {
    return bounds[2 * index + 1];
  }

  Windows createUnion(Windows other) {
    if (bounds.length == 0 || other.bounds.length == 0) {
      return bounds.length == 0 ? other : this;
    }
    long[] union = new long[bounds.length + other.bounds.length];
    int length = 0;
    int index = 0;
    int otherIndex = 0;
    while (index < getCount() || otherIndex < other.getCount()) {
      if (otherIndex == other.getCount()
          || (index < getCount() && getStart(index) <= other.getStart(otherIndex))) {
        length = appendWindow(union, length, getStart(index), getEnd(index++));
      } else {
        length =
            appendWindow(union, length, other.getStart(otherIndex), other.getEnd(otherIndex++));
      }
    }
    return new Windows(LongArrays.trim(union, length));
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

  private static long getWindowEnd(ResolvedEffect effect) {
    return effect.isAcquire() ? effect.second : effect.first + 1;
  }

  private static Windows collectWindows(ResolvedEffect chain, int operation) {
    if (chain.next == null) {
      return chain.operation == operation
          ? new Windows(new long[] {chain.first, getWindowEnd(chain)})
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
      length = appendWindow(bounds, length, effect.first, getWindowEnd(effect));
    }
    return new Windows(LongArrays.trim(bounds, length));
  }

  /** Adds a window that starts no earlier than the others, and returns the new length. */
  private static int appendWindow(long[] bounds, int length, long start, long end) {
    if (length > 0 && start <= bounds[length - 1]) {
      bounds[length - 1] = Math.max(bounds[length - 1], end);
      return length;
    }
    bounds[length] = start;
    bounds[length + 1] = end;
    return length + 2;
  }
}
