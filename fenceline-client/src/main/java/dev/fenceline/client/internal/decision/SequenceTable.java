package dev.fenceline.client.internal.decision;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Elements by consecutive ids. Unlike a hash map, it has no object for each element, which a lookup
 * would miss in the cache and a collection would copy. Its size follows the span of the live ids.
 */
final class SequenceTable<T> {
  private final List<@Nullable T> slots = new ArrayList<>();
  private long firstSlotId;

  /** The slots below this index are empty. */
  private int headIndex;

  SequenceTable(long firstId) {
    this.firstSlotId = firstId;
  }

  /** Returns the element's id. */
  long addElement(T element) {
    slots.add(element);
    return firstSlotId + slots.size() - 1;
  }

  @Nullable T findElement(long id) {
    return hasSlot(id) ? slots.get((int) (id - firstSlotId)) : null;
  }

  /** Ignores an unknown {@code id}. */
  void removeElement(long id) {
    if (hasSlot(id)) {
      slots.set((int) (id - firstSlotId), null);
    }
    while (headIndex < slots.size() && slots.get(headIndex) == null) {
      headIndex++;
    }
    if (headIndex > slots.size() / 2) {
      slots.subList(0, headIndex).clear();
      firstSlotId += headIndex;
      headIndex = 0;
    }
  }

  boolean isEmpty() {
    return slots.isEmpty();
  }

  /** Returns the elements in the order of their ids. The table must not change meanwhile. */
  Stream<T> streamElements() {
    return slots.subList(headIndex, slots.size()).stream()
        .filter(Objects::nonNull)
        .map(Objects::requireNonNull);
  }

  private boolean hasSlot(long id) {
    return Long.compareUnsigned(id - firstSlotId, slots.size()) < 0;
  }
}
