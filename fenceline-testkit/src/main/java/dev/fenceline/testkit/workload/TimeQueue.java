package dev.fenceline.testkit.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;

/**
 * A priority queue by time. Unlike {@link PriorityQueue}, it keeps the times in an array, so an
 * operation does not read a dozen elements that have left the CPU's cache.
 */
public final class TimeQueue<T> {
  private final List<T> elements = new ArrayList<>();
  private long[] times = new long[16];

  public int getSize() {
    return elements.size();
  }

  /** Returns {@link Long#MAX_VALUE} if the queue is empty. */
  public long getFirstTime() {
    return elements.isEmpty() ? Long.MAX_VALUE : times[0];
  }

  public void addElement(long time, T element) {
    int index = elements.size();
    elements.add(element);
    if (index == times.length) {
      times = Arrays.copyOf(times, 2 * index);
    }
    for (int parent = (index - 1) / 2;
        index > 0 && time < times[parent];
        parent = (index - 1) / 2) {
      setElement(index, times[parent], elements.get(parent));
      index = parent;
    }
    setElement(index, time, element);
  }

  /** Throws {@link NoSuchElementException} if the queue is empty. */
  public T removeFirst() {
    T first = elements.getFirst();
    int size = elements.size() - 1;
    long time = times[size];
    int index = 0;
    for (int child = 1; child < size; child = 2 * index + 1) {
      child += child + 1 < size && times[child + 1] < times[child] ? 1 : 0;
      if (time <= times[child]) {
        break;
      }
      setElement(index, times[child], elements.get(child));
      index = child;
    }
    setElement(index, time, elements.get(size));
    elements.removeLast();
    return first;
  }

  private void setElement(int index, long time, T element) {
    times[index] = time;
    elements.set(index, element);
  }
}
