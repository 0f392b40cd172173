package dev.fenceline.server.storage.log;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Consecutive encoded records in memory: the unit of one write and one sync. */
final class RecordBuffer implements RecordCodec.Source {
  private static final int INITIAL_BYTES = 64 << 10;
  private static final int MAX_RETAINED_BYTES = 8 << 20;
  private static final int MAX_GROWTH_BYTES = 4 << 20;
  private static final int PAGE_BYTES = 4096;

  private final RecordCodec codec;
  private byte[] bytes = new byte[INITIAL_BYTES];
  private long startPosition;
  private int byteCount;

  RecordBuffer(RecordCodec codec, long startPosition) {
    this.codec = codec;
    this.startPosition = startPosition;
  }

  long getStartPosition() {
    return startPosition;
  }

  long getEndPosition() {
    return startPosition + byteCount;
  }

  int getByteCount() {
    return byteCount;
  }

  void resetBuffer(long newStartPosition) {
    startPosition = newStartPosition;
    byteCount = 0;
    if (bytes.length > MAX_RETAINED_BYTES) {
      bytes = new byte[INITIAL_BYTES];
    }
  }

  void appendRecord(MessageLite record, long durablePosition) {
    int payloadBytes = record.getSerializedSize();
    int payloadOffset = byteCount + RecordCodec.HEADER_BYTES;
    int endOffset = byteCount + RecordCodec.getRecordBytes(payloadBytes);
    if (endOffset + PAGE_BYTES > bytes.length) {
      bytes =
          Arrays.copyOf(
              bytes,
              Math.max(
                  endOffset + PAGE_BYTES, bytes.length + Math.min(bytes.length, MAX_GROWTH_BYTES)));
    }
    try {
      record.writeTo(CodedOutputStream.newInstance(bytes, payloadOffset, payloadBytes));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    Arrays.fill(bytes, payloadOffset + payloadBytes, endOffset, (byte) 0);
    codec.encodeHeader(
        ByteBuffer.wrap(bytes), byteCount, getEndPosition(), durablePosition, payloadBytes);
    byteCount = endOffset;
  }

  /** Returns the records and zeros to the end of the last page, which the kernel need not read. */
  ByteBuffer getPaddedContent() {
    int paddedCount = byteCount + Math.floorMod(-getEndPosition(), PAGE_BYTES);
    Arrays.fill(bytes, byteCount, paddedCount, (byte) 0);
    return ByteBuffer.wrap(bytes, 0, paddedCount);
  }

  @Override
  public boolean readBytes(long position, ByteBuffer target) {
    if (position + target.remaining() > getEndPosition()) {
      return false;
    }
    target.put(bytes, (int) (position - startPosition), target.remaining());
    return true;
  }
}
