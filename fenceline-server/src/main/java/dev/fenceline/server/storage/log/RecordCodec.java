package dev.fenceline.server.storage.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.consensus.WriteAheadLog;
import dev.fenceline.protocol.crypto.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The record format: a header, the payload and padding to a multiple of 8 bytes. A header names its
 * own position, so the former content of a recycled segment is never valid.
 */
record RecordCodec(long salt) {
  static final int HEADER_BYTES = 32;
  static final int ALIGNMENT = 8;

  private static final int HEADER_CHECKSUM_OFFSET = 24;
  private static final int SCAN_BYTES = 1 << 20;

  /**
   * A verified header.
   *
   * @param durablePosition the position up to which the log was durable at this record's append
   */
  record Header(long durablePosition, int payloadBytes, int payloadChecksum) {}

  /** Reads bytes of the log, and returns false if some do not exist. */
  interface Source {
    boolean readBytes(long position, ByteBuffer target) throws IOException;
  }

  static int getRecordBytes(int payloadBytes) {
    return HEADER_BYTES + Math.ceilDiv(payloadBytes, ALIGNMENT) * ALIGNMENT;
  }

  static int computeChecksum(ByteBuffer buffer, int offset, int length) {
    return Checksums.computeCrc32c(buffer.slice(offset, length));
  }

  /** Writes a header at {@code offset} for the payload that already follows it. */
  void encodeHeader(
      ByteBuffer buffer, int offset, long position, long durablePosition, int payloadBytes) {
    buffer.putLong(offset, position).putLong(offset + 8, durablePosition);
    buffer.putInt(offset + 16, payloadBytes);
    buffer.putInt(offset + 20, computeChecksum(buffer, offset + HEADER_BYTES, payloadBytes));
    buffer.putLong(offset + HEADER_CHECKSUM_OFFSET, computeHeaderChecksum(buffer, offset));
  }

  /** Returns the header at {@code offset}, or null if it is not valid for {@code position}. */
  @Nullable Header decodeHeader(ByteBuffer buffer, int offset, long position) {
    if (buffer.getLong(offset) != position
        || buffer.getLong(offset + HEADER_CHECKSUM_OFFSET)
            != computeHeaderChecksum(buffer, offset)) {
      return null;
    }
    return new Header(
        buffer.getLong(offset + 8), buffer.getInt(offset + 16), buffer.getInt(offset + 20));
  }

  /** Returns the payload of the record at {@code position}, or null if there is no valid one. */
  @Nullable ByteString readPayload(Source source, long position) throws IOException {
    ByteBuffer headerBytes = ByteBuffer.allocate(HEADER_BYTES);
    Header header =
        source.readBytes(position, headerBytes) ? decodeHeader(headerBytes, 0, position) : null;
    if (header == null) {
      return null;
    }
    ByteBuffer payload = ByteBuffer.allocate(header.payloadBytes);
    boolean isValid =
        source.readBytes(position + HEADER_BYTES, payload)
            && computeChecksum(payload, 0, header.payloadBytes) == header.payloadChecksum;
    return isValid ? UnsafeByteOperations.unsafeWrap(payload.rewind()) : null;
  }

  /** Visits the valid records from {@code position} on, and returns the position after them. */
  long visitRecords(Source source, long position, WriteAheadLog.Visitor visitor)
      throws IOException {
    long next = position;
    for (ByteString payload; (payload = readPayload(source, next)) != null; ) {
      visitor.visitRecord(next, payload);
      next += getRecordBytes(payload.size());
    }
    return next;
  }

  /** Returns the valid headers in {@code [fromPosition, toPosition)}, by position. */
  Map<Long, Header> findHeaders(Source source, long fromPosition, long toPosition)
      throws IOException {
    Map<Long, Header> headers = new TreeMap<>();
    ByteBuffer window = ByteBuffer.allocate(SCAN_BYTES + HEADER_BYTES);
    for (long start = fromPosition; start < toPosition; start += SCAN_BYTES) {
      source.readBytes(start, window.clear());
      int lastOffset = window.position() - HEADER_BYTES;
      for (int offset = 0; offset <= lastOffset; offset += ALIGNMENT) {
        Header header = decodeHeader(window, offset, start + offset);
        if (header != null) {
          headers.put(start + offset, header);
        }
      }
    }
    return headers;
  }

  private long computeHeaderChecksum(ByteBuffer buffer, int offset) {
    return salt ^ computeChecksum(buffer, offset, HEADER_CHECKSUM_OFFSET);
  }
}
