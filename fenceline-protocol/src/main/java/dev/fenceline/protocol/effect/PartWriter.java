package dev.fenceline.protocol.effect;

import dev.fenceline.protocol.Limits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes parts, one after another, and reuses its buffers. A part's table has each distinct zone
 * and text once, in order of first use. Not thread-safe.
 */
public final class PartWriter {
  /** The header, the longest name, and two operands, each of which is stored as a whole word. */
  private static final int MAX_EFFECT_BYTES =
      EffectCursor.HEADER_BYTES + Limits.MAX_NAME_BYTES + 2 * Long.BYTES;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] effects = new byte[512];
  private int effectsLength = Character.BYTES;
  private int lastEffectOffset;
  private byte[] table = new byte[128];
  private int tableLength;

  /** For each entry of the table: its offset, and above that its length and its last byte. */
  private long[] entries = new long[16];

  private int entryCount;
  private int expandedByteCount;
  private int recordCount;

  /** The latest holder and its table offset. A branch's leases mostly have one holder. */
  private @Nullable String holder;

  private int holderOffset;

  /** Returns the length of {@code terminal/zone} in the UTF-8 bytes of a valid resource name. */
  public static int findZoneLength(byte[] resource) {
    int index = resource.length - 1;
    while (resource[index] != '/') {
      index--;
    }
    return index;
  }

  /** {@code resource} is the effect's resource in UTF-8. */
  public void appendEffect(Effect effect, byte[] resource, int zoneLength) {
    int zoneOffset = findOrAddString(resource, zoneLength);
    int operation;
    int textOffset;
    long first = 0;
    long second = 0;
    int secondWidth = 0;
    if (effect instanceof Effect.AcquireLease lease) {
      operation = EffectCursor.ACQUIRE_LEASE;
      textOffset = findOrAddHolder(lease.holder());
      first = lease.start();
      second = lease.end() - lease.start();
      secondWidth = computeWidth(second);
    } else if (effect instanceof Effect.ReleaseLease lease) {
      operation =
          lease.end().isPresent() ? EffectCursor.RELEASE_WITH_END : EffectCursor.RELEASE_LEASE;
      textOffset = findOrAddHolder(lease.holder());
      first = lease.start();
      second = lease.end().orElse(first) - first;
      secondWidth = computeWidth(second);
    } else if (effect instanceof Effect.PostLedgerLine line) {
      operation = EffectCursor.POST_LEDGER_LINE;
      textOffset = findOrAddText(line.memo());
      first = line.amount();
      second = line.minBalance();
      secondWidth =
          second == Effect.PostLedgerLine.NO_MINIMUM ? 0 : Math.max(1, computeWidth(second));
    } else if (effect instanceof Effect.ExternalCommand command) {
      operation = EffectCursor.EXTERNAL_COMMAND;
      textOffset = findOrAddText(command.command());
    } else if (effect instanceof Effect.WindowEffect window) {
      operation = getOperation(window);
      textOffset = findOrAddText("");
      first = window.start();
      second = window.end() - window.start();
      secondWidth = computeWidth(second);
    } else {
      operation = EffectCursor.EXPECT_VERSION;
      textOffset = findOrAddText("");
      first = ((Effect.ExpectVersion) effect).version();
    }
    expandedByteCount +=
        EffectCursor.FIXED_BYTES + resource.length + (char) CHARS.get(table, textOffset);
    int firstWidth = computeWidth(first);
    long header =
        operation
            | (long) (firstWidth | secondWidth << 4) << 8
            | (long) (char) zoneOffset << 16
            | (long) (char) textOffset << 32;
    appendHeaderAndName(header, resource, zoneLength + 1);
    LONGS.set(effects, effectsLength, first);
    LONGS.set(effects, effectsLength + firstWidth, second);
    effectsLength += firstWidth + secondWidth;
  }

  /** Appends a copy of the last effect, which is a ledger line, with the amount 1. */
  void completeLinePair() {
    effects[lastEffectOffset] = EffectCursor.LINE_PAIR;
  }

  int getRecordCount() {
    return recordCount;
  }

  boolean exceedsSizeLimit() {
    return expandedByteCount > Limits.MAX_PART_BYTES;
  }

  /** Throws {@link IllegalArgumentException} if the part exceeds its size limit. */
  public byte[] createPart() {
    if (exceedsSizeLimit()) {
      throw new IllegalArgumentException(
          "a branch's effects in one group take %d bytes; the limit is %d"
              .formatted(expandedByteCount, Limits.MAX_PART_BYTES));
    }
    if (entryCount == 0) {
      return new byte[0];
    }
    byte[] part = new byte[effectsLength + tableLength];
    CHARS.set(effects, 0, (char) effectsLength);
    System.arraycopy(effects, 0, part, 0, effectsLength);
    System.arraycopy(table, 0, part, effectsLength, tableLength);
    return part;
  }

  /** Discards the effects, to start another part. */
  public void clear() {
    effectsLength = Character.BYTES;
    tableLength = 0;
    entryCount = 0;
    expandedByteCount = 0;
    recordCount = 0;
    holder = null;
  }

  private void appendHeaderAndName(long header, byte[] resource, int nameOffset) {
    int nameLength = resource.length - nameOffset;
    effects = ensureCapacity(effects, effectsLength + MAX_EFFECT_BYTES);
    lastEffectOffset = effectsLength;
    recordCount++;
    LONGS.set(effects, effectsLength, header | (long) nameLength << 48);
    effectsLength += EffectCursor.HEADER_BYTES;
    System.arraycopy(resource, nameOffset, effects, effectsLength, nameLength);
    effectsLength += nameLength;
  }

  private int findOrAddHolder(String newHolder) {
    if (!newHolder.equals(holder)) {
      holder = newHolder;
      holderOffset = findOrAddText(newHolder);
    }
    return holderOffset;
  }

  private int findOrAddText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return findOrAddString(bytes, bytes.length);
  }

  /** Returns the table offset of the first {@code length} elements of {@code bytes}. */
  private int findOrAddString(byte[] bytes, int length) {
    long fingerprint = length == 0 ? 0 : length << 8 | (bytes[length - 1] & 0xff);
    for (int index = 0; index < entryCount; index++) {
      int offset = (int) entries[index] + Character.BYTES;
      if (entries[index] >>> 32 == fingerprint
          && Arrays.equals(table, offset, offset + length, bytes, 0, length)) {
        return (int) entries[index];
      }
    }
    int offset = tableLength;
    tableLength += Character.BYTES + length;
    table = ensureCapacity(table, tableLength);
    CHARS.set(table, offset, (char) length);
    System.arraycopy(bytes, 0, table, offset + Character.BYTES, length);
    if (entryCount == entries.length) {
      entries = Arrays.copyOf(entries, 2 * entryCount);
    }
    entries[entryCount++] = fingerprint << 32 | offset;
    return offset;
  }

  private static int getOperation(Effect.WindowEffect effect) {
    if (effect instanceof Effect.VoidWindow) {
      return EffectCursor.VOID_WINDOW;
    }
    return effect instanceof Effect.BlockResource
        ? EffectCursor.BLOCK_RESOURCE
        : EffectCursor.UNBLOCK_RESOURCE;
  }

  /** Returns the fewest bytes that hold {@code value} in two's complement; 0 for 0. */
  private static int computeWidth(long value) {
    return value == 0
        ? 0
        : (Long.SIZE - Long.numberOfLeadingZeros(value ^ value >> 63)) / Byte.SIZE + 1;
  }

  private static byte[] ensureCapacity(byte[] buffer, int byteCount) {
    return buffer.length >= byteCount ? buffer : Arrays.copyOf(buffer, 2 * byteCount);
  }
}
