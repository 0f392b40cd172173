package dev.fenceline.protocol.effect;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;

/**
 * An unmodifiable view of a branch's effects, in the branch's order, over its encoded parts. Each
 * access decodes, and {@link #get} takes linear time. Nobody may modify the arrays that it shares.
 */
public final class EffectList extends AbstractList<Effect> {
  /** This many effects of the largest size fit in a part. */
  private static final int EFFECTS_PER_PART = 32;

  private final byte[][] parts;
  private final byte[] partIndexes;

  /** {@code partIndexes} has, for each effect, the index of its part. */
  public EffectList(byte[][] parts, byte[] partIndexes) {
    this.parts = parts;
    this.partIndexes = partIndexes;
  }

  /** Returns {@code effects} itself if it is an {@code EffectList}, and otherwise encodes it. */
  public static EffectList copyOf(List<Effect> effects) {
    if (effects instanceof EffectList list) {
      return list;
    }
    byte[] partIndexes = new byte[effects.size()];
    byte[][] parts = new byte[(effects.size() + EFFECTS_PER_PART - 1) / EFFECTS_PER_PART][];
    for (int index = 0; index < parts.length; index++) {
      int fromIndex = index * EFFECTS_PER_PART;
      int toIndex = Math.min(effects.size(), fromIndex + EFFECTS_PER_PART);
      parts[index] = PartCodec.encodePart(effects.subList(fromIndex, toIndex));
      Arrays.fill(partIndexes, fromIndex, toIndex, (byte) index);
    }
    return new EffectList(parts, partIndexes);
  }

  public byte[][] getParts() {
    return parts;
  }

  public byte[] getPartIndexes() {
    return partIndexes;
  }

  @Override
  public int size() {
    return partIndexes.length;
  }

  @Override
  public Effect get(int index) {
    EffectCursor cursor = new EffectCursor(getPart(partIndexes[index]));
    for (int position = 0; position <= index; position++) {
      if (partIndexes[position] == partIndexes[index]) {
        advanceCursor(cursor);
      }
    }
    return PartCodec.decodeEffect(cursor);
  }

  /** The iterator throws {@link IllegalArgumentException} if the arrays are malformed. */
  @Override
  public Iterator<Effect> iterator() {
    EffectCursor[] cursors = new EffectCursor[parts.length];
    return new Iterator<>() {
      private int index;

      @Override
      public boolean hasNext() {
        return index < partIndexes.length;
      }

      @Override
      public Effect next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        int partIndex = partIndexes[index++];
        byte[] part = getPart(partIndex);
        if (cursors[partIndex] == null) {
          cursors[partIndex] = new EffectCursor(part);
        }
        advanceCursor(cursors[partIndex]);
        return PartCodec.decodeEffect(cursors[partIndex]);
      }
    };
  }

  private byte[] getPart(int partIndex) {
    if (partIndex < 0 || partIndex >= parts.length) {
      throw new IllegalArgumentException(
          "part index=%d; the part count is %d".formatted(partIndex, parts.length));
    }
    return parts[partIndex];
  }

  private static void advanceCursor(EffectCursor cursor) {
    if (!cursor.advance()) {
      throw new IllegalArgumentException("a part has fewer effects than the branch assigns to it");
    }
  }
}
