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
    ArrayCapture capture = captureArray(bytes);
    return capture.array != null && capture.array.length == capture.length
        ? capture.array
        : bytes.toByteArray();
  }

  /** Returns a buffer that exposes the backing array of {@code bytes}, if it has exactly one. */
  static ByteBuffer getBuffer(ByteString bytes) {
    ArrayCapture capture = captureArray(bytes);
    return capture.array != null
        ? ByteBuffer.wrap(capture.array, capture.offset, capture.length)
        : bytes.asReadOnlyByteBuffer();
  }

  /** The result has an array only if one range of it is the whole content. */
  private static ArrayCapture captureArray(ByteString bytes) {
    ArrayCapture capture = new ArrayCapture(bytes.size());
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, capture);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return capture;
  }

  /** Retains an array range of {@code length} bytes. */
  private static final class ArrayCapture extends com.google.protobuf.ByteOutput {
    final int length;
    byte @Nullable [] array;
    int offset;

    ArrayCapture(int length) {
      this.length = length;
    }

    @Override
    public void writeLazy(byte[] source, int sourceOffset, int sourceLength) {
      if (sourceLength == length) {
        array = source;
        offset = sourceOffset;
      }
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
