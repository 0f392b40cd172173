package dev.fenceline.engine.state;

import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/**
 * A binary min-heap whose keys are in an array. A {@code PriorityQueue} reads two elements for each
 * level, and each is a cache miss once the elements are a few blocks old.
 */
public final class LongKeyHeap<T> {
  private static final int INITIAL_CAPACITY = 4;

  private long[] keys = new long[INITIAL_CAPACITY];
  private Object[] elements = new Object[INITIAL_CAPACITY];
  private int size;

  public boolean isEmpty() {
    return size == 0;
  }

  public int getSize() {
    return size;
  }

  /** Returns {@code Long.MAX_VALUE} if the heap is empty. */
  public long getLowestKey() {
    return size == 0 ? Long.MAX_VALUE : keys[0];
  }

  /** Returns an element with the lowest key. Requires a heap that is not empty. */
  @SuppressWarnings("unchecked")
  public T getFirst() {
    return (T) elements[Objects.checkIndex(0, size)];
  }

  /** Returns the elements in no particular order. The list is valid until the next change. */
  @SuppressWarnings("unchecked")
  public List<T> listElements() {
    return Collections.unmodifiableList((List<T>) ObjectArrayList.wrap(elements, size));
  }

  public void addElement(long key, T element) {
    if (size == keys.length) {
      keys = Arrays.copyOf(keys, 2 * size);
      elements = Arrays.copyOf(elements, 2 * size);
    }
    setElement(siftUp(size++, key), key, element);
  }

  /** Removes an element with the lowest key. Requires a heap that is not empty. */
  public T removeFirst() {
    return removeElementAt(0);
  }

  /** Requires an equal element with {@code key}. It is fastest for the lowest keys. */
  public void removeElement(long key, T element) {
    int index = 0;
    while (index < size && !(keys[index] == key && elements[index].equals(element))) {
      index++;
    }
    removeElementAt(index);
  }

  @SuppressWarnings("unchecked")
  private T removeElementAt(int index) {
    T removed = (T) elements[Objects.checkIndex(index, size)];
    long lastKey = keys[--size];
    if (index < size) {
      setElement(siftUp(siftDown(index, lastKey), lastKey), lastKey, elements[size]);
    }
    Arrays.fill(elements, size, size + 1, null);
    return removed;
  }

  /** Moves the vacancy at {@code index} toward the root, and returns where {@code key} fits. */
  private int siftUp(int index, long key) {
    while (index > 0 && key < keys[(index - 1) / 2]) {
      int parent = (index - 1) / 2;
      setElement(index, keys[parent], elements[parent]);
      index = parent;
    }
    return index;
  }

  private int siftDown(int index, long key) {
    while (index < size / 2) {
      int child = 2 * index + 1;
      child += child + 1 < size && keys[child + 1] < keys[child] ? 1 : 0;
      if (key <= keys[child]) {
        break;
      }
      setElement(index, keys[child], elements[child]);
      index = child;
    }
    return index;
  }

  private void setElement(int index, long key, Object element) {
    keys[index] = key;
    elements[index] = element;
  }
}
