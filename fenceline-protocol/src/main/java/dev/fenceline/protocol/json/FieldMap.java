package dev.fenceline.protocol.json;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a JSON object, in insertion order. Up to {@link #ARRAY_FIELD_COUNT} fields share
 * one array, which takes a quarter of the memory of a {@link LinkedHashMap}. Entries are read-only.
 */
final class FieldMap extends AbstractMap<String, JsonNode> {
  /** No effect has more fields. */
  private static final int ARRAY_FIELD_COUNT = 6;

  /** Each name is followed by its value. */
  private final Object[] slots = new Object[2 * ARRAY_FIELD_COUNT];

  private int slotCount;

  /** Has all fields once the array has overflowed. */
  private @Nullable Map<String, JsonNode> hashedFields;

  @Override
  public int size() {
    return hashedFields != null ? hashedFields.size() : slotCount / 2;
  }

  @Override
  public boolean containsKey(Object name) {
    return get(name) != null;
  }

  @Override
  public @Nullable JsonNode get(Object name) {
    if (hashedFields != null) {
      return hashedFields.get(name);
    }
    int slot = findSlot(name);
    return slot < slotCount ? (JsonNode) slots[slot + 1] : null;
  }

  @Override
  public @Nullable JsonNode put(String name, JsonNode value) {
    if (hashedFields == null) {
      int slot = findSlot(name);
      if (slot < slots.length) {
        JsonNode previous = slot < slotCount ? (JsonNode) slots[slot + 1] : null;
        slots[slot] = name;
        slots[slot + 1] = value;
        slotCount = Math.max(slotCount, slot + 2);
        return previous;
      }
      hashedFields = new LinkedHashMap<>(this);
    }
    return hashedFields.put(name, value);
  }

  /** The inherited method searches all entries. */
  @Override
  public @Nullable JsonNode remove(Object name) {
    return hashedFields != null ? hashedFields.remove(name) : super.remove(name);
  }

  @Override
  public void forEach(BiConsumer<? super String, ? super JsonNode> action) {
    if (hashedFields != null) {
      hashedFields.forEach(action);
      return;
    }
    for (int slot = 0; slot < slotCount; slot += 2) {
      action.accept((String) slots[slot], (JsonNode) slots[slot + 1]);
    }
  }

  @Override
  public Set<Entry<String, JsonNode>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return FieldMap.this.size();
      }

      @Override
      public Iterator<Entry<String, JsonNode>> iterator() {
        return hashedFields != null ? hashedFields.entrySet().iterator() : new SlotIterator();
      }
    };
  }

  /** Returns {@code slotCount} if no field has {@code name}. */
  private int findSlot(Object name) {
    int hash = Objects.hashCode(name);
    int slot = 0;
    while (slot < slotCount) {
      String candidate = (String) slots[slot];
      if (candidate.hashCode() == hash && candidate.equals(name)) {
        break;
      }
      slot += 2;
    }
    return slot;
  }

  private final class SlotIterator implements Iterator<Entry<String, JsonNode>> {
    private int nextSlot;

    @Override
    public boolean hasNext() {
      return nextSlot < slotCount;
    }

    @Override
    public Entry<String, JsonNode> next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      nextSlot += 2;
      return Map.entry((String) slots[nextSlot - 2], (JsonNode) slots[nextSlot - 1]);
    }

    @Override
    public void remove() {
      System.arraycopy(slots, nextSlot, slots, nextSlot - 2, slotCount - nextSlot);
      nextSlot -= 2;
      slotCount -= 2;
    }
  }
}
