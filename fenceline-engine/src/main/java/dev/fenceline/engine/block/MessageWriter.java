package dev.fenceline.engine.block;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.util.Arrays;

/**
 * Serializes protobuf messages from serialized fields, in one reused buffer. It writes the messages
 * of a usual commit, for which the generated builders cost three times as much. Fields must come in
 * the order of their numbers, so that the bytes equal the builders'.
 */
public final class MessageWriter {
  private static final int MAX_VARINT_BYTES = 10;

  /** Space for the tag and the length that enclose a finished message. */
  private static final int PREFIX_BYTES = 1 + MAX_VARINT_BYTES;

  private byte[] buffer = new byte[2048];
  private int position = PREFIX_BYTES;

  /** Omits the default value 0. Field numbers are below 16. */
  public MessageWriter putNumber(int field, long value) {
    if (value != 0) {
      putOptionalNumber(field, value);
    }
    return this;
  }

  /** Writes an {@code optional} field, which is present even if it is 0. */
  public void putOptionalNumber(int field, long value) {
    putTag(field, WireFormat.WIRETYPE_VARINT, 0);
    putVarint(value);
  }

  /** Writes a bytes field or a serialized message. */
  public MessageWriter putBytes(int field, ByteString value) {
    putLength(field, value.size());
    value.copyTo(buffer, position);
    position += value.size();
    return this;
  }

  public MessageWriter putBytes(int field, byte[] value) {
    putLength(field, value.length);
    System.arraycopy(value, 0, buffer, position, value.length);
    position += value.length;
    return this;
  }

  /** Writes the first {@code count} values as a packed field of unsigned numbers. */
  public MessageWriter putNumbers(int field, long[] values, int count) {
    if (count > 0) {
      int length = 0;
      for (int index = 0; index < count; index++) {
        length += CodedOutputStream.computeUInt64SizeNoTag(values[index]);
      }
      putLength(field, length);
      for (int index = 0; index < count; index++) {
        putVarint(values[index]);
      }
    }
    return this;
  }

  /** Returns the message, and starts the next one. */
  public byte[] takeMessage() {
    return takeBytes(PREFIX_BYTES);
  }

  /** Returns a message whose only field is this one, and starts the next one. */
  public byte[] takeAsField(int field) {
    int end = position;
    int start = PREFIX_BYTES - 1 - CodedOutputStream.computeUInt32SizeNoTag(end - PREFIX_BYTES);
    position = start;
    putTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED, 0);
    putVarint(end - PREFIX_BYTES);
    position = end;
    return takeBytes(start);
  }

  private byte[] takeBytes(int start) {
    byte[] bytes = Arrays.copyOfRange(buffer, start, position);
    position = PREFIX_BYTES;
    return bytes;
  }

  private void putLength(int field, int length) {
    putTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED, length);
    putVarint(length);
  }

  private void putTag(int field, int wireType, int contentBytes) {
    int requiredBytes = position + PREFIX_BYTES + contentBytes;
    if (requiredBytes > buffer.length) {
      buffer = Arrays.copyOf(buffer, 2 * requiredBytes);
    }
    buffer[position++] = (byte) (field << 3 | wireType);
  }

  private void putVarint(long value) {
    byte[] target = buffer;
    int end = position;
    for (; (value & ~0x7fL) != 0; value >>>= 7) {
      target[end++] = (byte) (value | 0x80);
    }
    target[end] = (byte) value;
    position = end + 1;
  }
}
