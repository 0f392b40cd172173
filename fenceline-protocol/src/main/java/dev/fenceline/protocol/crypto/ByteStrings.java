package dev.fenceline.protocol.crypto;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads a {@link ByteString} without copying it. */
public final class ByteStrings {
  private ByteStrings() {}

  /**
   * Returns the content of {@code bytes}: its backing array if that has no other content, and a
   * copy otherwise. The caller must not modify the result.
   */
  public static byte[] getArray(ByteString bytes) {
    ByteBuffer buffer = getBuffer(bytes);
    return buffer.hasArray() && buffer.arrayOffset() == 0 && buffer.array().length == bytes.size()
        ? buffer.array()
        : bytes.toByteArray();
  }

  /** Returns a buffer that exposes the backing array of {@code bytes}, if it has exactly one. */
  static ByteBuffer getBuffer(ByteString bytes) {
    ArrayCapture capture = new ArrayCapture();
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, capture);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return capture.buffer != null && capture.buffer.remaining() == bytes.size()
        ? capture.buffer
        : bytes.asReadOnlyByteBuffer();
  }

  /** Retains the last array range that it receives. */
  private static final class ArrayCapture extends com.google.protobuf.ByteOutput {
    @Nullable ByteBuffer buffer;

    @Override
    public void writeLazy(byte[] array, int offset, int length) {
      buffer = ByteBuffer.wrap(array, offset, length);
    }

    @Override
    public void writeLazy(ByteBuffer value) {}

    @Override
    public void write(byte value) {}

    @Override
    public void write(byte[] array, int offset, int length) {}

    @Override
    public void write(ByteBuffer value) {}
  }
}
